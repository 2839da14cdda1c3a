# Recovering from an outage of all servers

Superseded by [scheduler.md](scheduler.md).

**Problem.** After a 5 s power loss of all servers, load generators that were 65 to 80% busy kept failing reads for 15 to 65 s
([promise-check.md](promise-check.md)).

**Method.** 30 servers of 15 operators on 2 cores of a shared 32-vCPU EPYC, and 20,000 files with a median of 1.5 KiB. A generator with 8 clients
calls `load.Replay` on one core: 3,500 reads/s, which is 65 to 70% of it, with a 10 s timeout. Sleeps of 2, 90 or 120 ms were patched into each dial and request.
Two generators run at once against the same fault, and swap cores between runs. All servers are killed at 8 s and started at 13 s, either
at once or in five groups over 4 s ("staggered"). About 18,000 reads begin while no server runs. "Last failure" is the start time of the last read that failed.
**Nothing here ran on separate machines or with more than 30 servers.**

## Causes

Profiles were flat: dials took 12 to 24%, garbage collection 11 to 13%, and nothing else stood out. Counts of dials, requests and goroutines for each second showed three causes.

| Cause in 92a8563 | Change |
|---|---|
| A failing read tries 7 holders, a lookup, a search and a poll, and repeats much of that while starting servers answer 503. The generator saturated during the outage and held over 40,000 goroutines at its end | Circuit breaker: after 32 refusals or 503s and 100 ms without any other response, new reads share one round of probes of all known servers. They fail only if every probe, begun after them, got no response |
| Restarted servers report 0 verified servers for seconds. A refresh in that time replaced a good holder map for 20 s, and each read needed a lookup | Fallback map: a shard without a holder uses a better map of the last 3 epoch intervals, as unverified |
| The waiting reads all started at once. Responses then waited seconds for the CPU, and hedges closed their connections: 1,500 dials a second | Pacer: for 30 s after an outage, 4 reads start in each pass of the scheduler's run queue |

## The gain of each change

Staggered start. The runs last 30 to 40 s, so a last failure near that time means no recovery.

| Changes | Failed reads | Last failure, s |
|---|---|---|
| None | 79,448, 74,464, 60,922 | 39.6, 40.0, 33.7 |
| Circuit breaker | 40,226, 38,400, 23,524 | 27.2, 32.0, 32.3 |
| Fallback map | 32,945, 24,541 | 21.5, 18.5 |
| Circuit breaker and pacer | 26,166, 37,776 | 25.0, 26.1 |
| Circuit breaker and fallback map | 28,350, 19,120, 19,155 | 24.5, 17.1, 18.1 |
| All three (chosen) | 17,709, 18,352, 18,488 | 13.2, 13.6, 13.4 |

## Before and after

| Case | 92a8563 | With all three |
|---|---|---|
| Start at once: failed reads | 43,235, 51,124, 40,502 | 18,604, 19,286, 19,599 |
| Its last failure, s | 34.6, 35.6, 31.9 | 13.4, 15.3, 13.8 |
| Its last read that failed or took over 1 s, s | 40 (the end) in all | 21.9, 26.3, 22.7 |
| The same on 2 cores at 7,000 reads/s, one run: failed; last failure | 43,147; 20.4 s | 37,671; 13.4 s |
| No fault: p99, ms | 243, 244, 233 | 244, 193, 241 |
| 3 servers paused: p99, ms | 243, 250, 248 | 244, 249, 249 |
| 3 servers killed: p99, ms | 249, 249, 253 | 248, 247, 252 |
| 25 servers killed, 500 reads/s: failed, of about 6,000 | 1,526, 978 | 1,512, 955 |

No read failed in the 18 runs without a fault or with 3 faulty servers, and their CPU times differ by 5% at most within a pair.

## Wrong guesses and rejected options

- **Failing fast is enough.** A breaker for refused connections alone made the outage cheap, and still failed 30,210 to 48,941 reads. The collapse began again in the 3 s of 503s.
- **Pacing is always good.** Beside 4 CPU-bound goroutines on one core, at 2,500 reads/s and with no fault, it failed 2,532 reads where the old code failed none.
  Exempting 1,000 reads a second for each CPU left 81. It also failed 34,674 reads instead of 1,720 after a pause of all servers (one run, cause unknown).
  So it runs only after an outage, and that steady case has no failure.
- **Silence could open the breaker too.** After a 5 s pause of all servers, that failed 420 reads instead of 8,334. After a pause and a restart it failed 35,810 instead of 32,664.
  Both are single runs. It was left out because it would also act in partitions, where an earlier change caused a regression that loopback did not show.

## Remaining weakness

- Reads are slower than 1 s for 9 to 13 s after the restart, while the servers start and the backlog drains.
- A silent outage builds its backlog before the breaker opens. With a 5 s pause and then a restart, the last failure was at 17.9 and 21.1 s, against 29.7 s or later before.
- **A program whose other goroutines fill every CPU does worse in an outage.** With 4 of them on one core and 2,000 reads/s, 15,026 reads failed instead of 7,648, until 18.9 s instead of 16.5 s (one run).
  Pacing slows it, and reads that begin in the outage now fail, where a backlog carried some past the restart.
- A client that starts just after the restart has no fallback map, and makes a lookup for each read until its next refresh.
- For 3 epoch intervals, a shard without any verified holder can send reads to a server that has since been excluded. Its bytes are verified.
