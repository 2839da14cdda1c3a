# The length of a round

On 600 servers, an idle voter stayed in single rounds for 139, 150 and 224 s. On 60 servers, a bulk load with faults had no epoch for 46 s although a quorum was connected.
Neither run had a trace. A model derived the causes from the code and the simulator, and made and tested this change.

## The allowance of a build

A proposer's heartbeats kept its round open for 4 s plus 120 µs for each staged operation of the whole archive, times 1.5 for each stalled round. With about 1.2 million staged, that is 150 s, and 224 s after one stall.
The proposers were [starved of CPU](cost-of-a-check.md), and used all of it. This fits the three figures, but is an inference.

| Option | Verdict |
|---|---|
| **The largest stage, since an epoch ends only one** | 34 s for the stages of 250,000 files in that run |
| 30 µs for each operation, growing with each stall | Not measured on slow machines, where each commit would lose whole builds |
| Heartbeats that prove a pending commit | A new message, which proposers of the last release do not send |

A faulty proposer can therefore still hold its turn for that long while a large stage exists.

## The allowance of a transfer

The simulator got bulk schedules: up to 150 voters, 4 MiB, slow checks, and a partition that loses the change set. They showed stalls of up to 48 s after the heal.
One lost transfer counted as congestion and multiplied the allowance by 8. The next loss then cost 40 s, and its first fetch came after 20 s. Rounds that had no allowance, during replication, raised it too.

The allowance now doubles, and only after a round that had it. Slow links no longer need the quick growth, since replication moves their transfers out of the round.

| | Times 8 | Times 2 |
|---|---|---|
| Saves of 256 that took over 24 s after the fault's end | 20 | 0, and 0 of 1,600 |
| The slowest | 44 to 48 s | 16 to 20 s |
| A small save behind three withheld proposals, among 10 voters | 100 s | 14.5 s |
| 0.1, 1 and 3 MB among 7 voters at 1 Mbit/s | 4 s, 30 s, not run | 4, 33 and 75 s |
| The same while 4 of the 7 refuse replication, which exceeds the fault limit | 6 s, never, not run | 6 s, 265 s, never |

All times are virtual, from one run each. "Never" means that the change expired after 1,000 epochs.

| Option | Why it was not built |
|---|---|
| End the allowance once a link has failed | A voter does not know its relay, so those behind a lost relay would still wait |
| Wait only while bytes arrive | Voters of the second hop see none during the first, and they are most of a quorum |
| Count a voter's own check against the round | An overloaded mesh would discard honest work, and take that for congestion |

The first withheld proposal still costs its allowance: 3 s among 4 voters, and 13 s among 150.
