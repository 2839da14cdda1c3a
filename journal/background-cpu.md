# A server's background work

## Problem

Under 1,000 reads a second, 136 servers spend about a tenth of their CPU time on the reads. In the soak's partitions, scans of the shards' health took 10% and the repair plan 5 to 8%.
A model sampled 20 of those 136 servers with `perf` at f74b6b6a, on a shared virtual machine, from 15 s after a publish of 2,000 files.

| Share of the samples, % | Idle | Under reads |
|---|---|---|
| The Go scheduler and its monitor thread, which run after each wake-up | 25 | 30 |
| Audits: challenges, answers, the tracker and its loop | 20 | 8 |
| Verifying gossip | 10 | 8 |
| Health scans; the repair plan | 6; 6 | 2; 6 |
| Verifying freshness certificates | 5 | 7 |
| Public requests | 2 | 10 |

## Changes

| Change | Why |
|---|---|
| Holders come from the snapshot's index of claims, not from each server of the window | An extended window has 56 servers, each a cache miss, and the shard 7 claimants. Each call also allocated |
| The scan by file is tried only for shards in which a verified server has a gap | It collected the holders of each shard at risk a second time |
| A server among the first 7 of a ranking is assigned without a count of the others | They are independent by construction |

`BenchmarkPartition/reachable=50` has 600 servers. CPU milliseconds for each call, by profile, three runs each on a loaded machine:

| | Before | After |
|---|---|---|
| Health scan | 60, 61, 62; 87,308 allocations | 24, 24, 27; 25 allocations |
| Plan | 5.2, 6.6, 6.6 | 2.4, 4.6, 6.1 |

The changes were not measured one by one.

## What is left

The idle work did not fall. With 136 servers and 68 voters, alternately, at load averages of 420 to 730, and with all other changes up to that day:

| | e4dcea33 | After |
|---|---|---|
| Idle cores | 1.52, 1.48, 1.69 | 1.76, 2.24, 1.89 |
| CPU µs for each read | 1,777, 1,839, 1,841 | 1,575, 2,183, 1,885 |
| Samples of 20 servers in 30 s, both meshes at once, one run | 6,717 | 7,004 |
| Of those, the scheduler; the repairer | 1,679; 652 | 1,897; 715 |

The increase was not traced. An idle server wakes about 12 times a second, and about half of that comes from eight periodic timers with independent phases. One phase for the whole process should save
about a tenth of the idle work. It was [built later](idle-cost.md#one-phase-for-the-periodic-loops). The rest is signatures and messages that the promises need, none above 7%.
