# Who audits whom, and why a healthy server does not flap

## Problem

A server is verified while most of its 7 auditors have a fresh pass. The set of auditors changes with rotation, with
every server that stops, and with partitions, and each node sees those changes at a slightly different time. A naive
count makes healthy servers unverified whenever four auditors change at once, which then starts repairs. With 40% of
operators offline, that is 29% of servers. Every node also computes the auditors of all 1,300 servers, again and again.

## Assignment

| Option | Result, by analysis |
|---|---|
| Rendezvous ranking for each of 7 slots, one slot redrawn in each window | 1.4 million hashes for each change. When the oldest slot expires, a slot that had collided with it moves too |
| Best ticket of the last L windows | One change on average, but 4 or more in about 1% of windows |
| A fixed ring with a moving pointer | Exactly one change, but neighbors on the ring always audit together, and the speed depends on the operator count |
| **One draw in each window; the 7 most recently drawn available operators** | Exactly one change for a rotation or a failure, and about 8 draws for each server |

The last is an LRU list over a hash sequence. A draw is a jump consistent hash, so an admission moves one draw in m and
not all of them. Recomputing all 1,300 sets costs about 2 ms.

The test network then showed that 4 operators admitted on one subnet counted as 4 holders. The same was true of
auditors, which nobody had tested: enough of them could have outvoted any server's honest auditors. Operators of one
prefix now count once in both.

## Counting

Three thresholds replace the single 90 s. An auditor is replaced when its attestation is 50 s old, so its successor
reports before its passes expire. A server is unverified when its own attestation is 55 s old, so a dead server is
unverified in under a minute even if its auditors died with it. A pass lasts 90 s. Routine gossip takes up to 12 s, so
anything much below 50 s would mistake a late attestation for a failure.

A former auditor's verdict substitutes for a new one that has not reported. That was not enough, and the simulated mesh
in `internal/auditor` found two wrong guesses:

1. After a partition healed, the auditors on the far side returned with failures from before the heal. I ignored a new
   auditor's failure for 20 s, but then a *former* auditor's failure substituted for it, and a server on a side of two
   was unverified (1 of 2 passes). Now only passes substitute during a handover.
2. Leaving new auditors out of the count made 3 of 5 a majority, so a new file got credit from 3 passes, in 8 of 40 runs.
   Requiring 4 where 4 passes existed left 1 of 40. Now a handover keeps a server verified, but its audited inventory
   cannot grow. 0 of 100 runs fail.

The design allows one attestation in 10 s after a change. A restart needs three in a row (I am here, I pass my servers, I
hold more), so the limit is a token bucket with that average and a burst of 3.

## Measured

`go test -tags study -v ./internal/testnet/auditstudy -run Healthy`, 30 operators, default policy, on a 32-core machine
shared with other work (load average 100 to 500). Each fault hit 12 of the 30 at once, for 2 minutes.

| Fault | To unverified on all 18 others: p50, max | Its end to verified on all 30: p50, max | Healthy servers ever unverified |
|---|---|---|---|
| Kill | 25 s, 45 s | 4 s, 4 s | 0 of 18, in 163 polls of each of 18 nodes |
| Pause | 39 s, 52 s | 3 s, 6 s | 0 of 18, in 140 polls |
| Partition | 15 s, 34 s | 9 s, 11 s | 0 of 18, and 0 of 12 on the other side |

A fresh mesh of 30, 60 or 99 servers was verified on every node 3 to 4 s after the first process started.
