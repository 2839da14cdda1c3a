# One run on 1,000 machines

990 machines of 1 vCPU ran 600 honest servers and 700 Sybils that withhold gossip, at 82b6404. Ten machines of 6 vCPUs were clients. The three sites were 200 ms apart, with 1% loss
each way. The mesh ran for 10 minutes, once. [docs/development/scale.md](../docs/development/scale.md) has the commands and the tables.

## What happened

| Seconds | Event | Result |
|---|---|---|
| 0 | All servers start | One observer had over 1,200 verified after 37 s, and all 1,300 when next asked, at 59 s |
| 37 | 10 publishers send 100,000 files | Certified in 31 s |
| 175 | The recorder starts, for 250 s | 217 epochs |
| 230 | 20,000 reads/s start, for 200 s | 4,002,836 reads; none failed or wrong; 98.58% on time |
| 253 to 260 | 10% of the servers are killed | From the fault to the start of repair, 37 s (one sample) |
| 360 to 400 | 14 servers start to cheat | The 10 that signed a lie were excluded, and nobody else |
| 508 | 60 s without load | 0.88% of a core and 28 KB/s at the median |

Nothing had to change for the mesh to form.

## What broke

**A gateway that lags behind a retirement answers 503.** The checker found three plain HTTP reads that failed although holders were up. Each holder was an epoch ahead and answered 410, and the
gateway reported that as a failure of its mirrors. At 200 ms, with about one epoch a second, that window is wide enough to hit. The run on 150 machines had not shown it.
The gateway now refreshes its epoch and resolves again (f46b15e). That has a unit test, and the run was not repeated.

**The read deadline.** A new connection to another site takes 400 ms to deliver its first byte, and one lost packet adds more than the remaining 100 ms. Cold clients had 93.7% on time, and warm ones, whose median
is 3.5 ms because they have found a holder in their own site, 99.6%. The test bed also delays the first packet between two machines that have not talked for 30 s. I could not separate that from the mesh's share.

**Memory.** A median of 127 MB of anonymous memory, with only 100,000 files, and 106 MB on the Sybils, which store almost nothing. Among 600 it was 92 MB after a bulk publish of 2 million files.
I took no heap profile, so the shares of links, attestations, caches and garbage are unknown.

## Evidence

By the checker, evidence reached every honest server in a median of 5.9 s and at most 8.4 s, which would miss the 5 s target. But it polls 600 servers in sweeps of 3 s, so those are upper bounds. The servers'
`report accepted` log lines give 0.66 to 0.75 s from the first to the last of all 540 running servers, for each of the 10 exclusions. Their clocks agree within tens of milliseconds.

## A spoiled measurement

The first idle sample, with all servers online, overlapped the recorder's first writes, and shows 0.5 epochs a second: 1.58% of a core (voters 2.58%), 28 KB/s sent and 20 received. The idle figures come from the second
sample, with one epoch in its 60 s and 10% offline. It began 80 s after the load, and Sybils that withhold gossip send less than ones that relay it: 3.8 KB/s, against an honest server's 16.7.
