# Small files on many servers

Eight publishers of small files saturated 600 servers, and one publish cost them 150 ms of CPU time for each file. The author and the testers are models.

Placement is random by shard. A batch of 5,000 files gives each of 600 servers about 58 copies, from nearly as many feeders. So [relaying](upload-relay.md) took
a signed request, a connection and a commit for nearly each copy.

## Options

One batch of 5,000 files of 2,500 bytes, on ext4, with all servers on one machine of 32 cores. Each row is one run, at load averages of 60 to 270 from other work, so trust the counts more than the times.
Builds with a log line for each request counted those. Connections and CPU time are less those of the idle mesh, and the CPU time includes the ledgers. All rows have [the limits on disk calls](uploads-yield.md).

| Servers | Design | Requests: between servers; from the publisher | Connections | MB: from the publisher; in all | Copies | CPU ms for each file | Seconds |
|---|---|---|---|---|---|---|---|
| 12 | A feeder for each object | 264; 82 | 262 | 17; 104 | 35,000 | 3.8 | 4.0 |
| 12 | The same, in a run with [needless backups](bugs/publishers-stop-epochs-and-mark-answers.md) | 966; 719 | 610 | 19; 182 | 60,000 | 7.7 | 6.7 |
| 12 | Three feeders for the batch | 67; 39 | 0 | 17; 114 | 37,125 | 3.1 | 8.0 |
| 12 | Direct pushes | 0; 24 | 0 | 94; 103 | 35,000 | 2.8 | 2.8 |
| 96 | A feeder for each object | 14,754; 1,442 | 7,136 | 17; 212 | 35,000 | 24.6 | 32.6 |
| 96 | Three feeders for the batch | 285; 219 | 411 | 17; 219 | 39,628 | 10.2 | 12.4 |
| 96 | Direct pushes | 0; 192 | 466 | 91; 201 | 35,000 | 8.5 | 7.1 |

**Three feeders** (59b3caae, removed in the next commit) keep the publisher's traffic, and their requests grow only with the servers. I rejected them for these reasons:

- A feeder stores and syncs a third of the batch although it is no holder: 13% more copies, in shards that it must later release. A buffer without a pin would avoid that, but is a new protocol with limits, purges and upgrades of its own.
- The batch waits for three disks, and each of them sends a third of all copies. It took longer at both sizes.
- The experiment had no second source, and counted the feeder's receipt. A complete design would cost more.

**Direct pushes** are the cheapest for the servers, need no new mechanism, and cost the publisher 5.4 times the bytes.

Not built: batches by shard, which need every hash before the first upload; and a choice by the publisher's measured uplink, since busy servers look like a slow uplink, and would then get the costlier design.

## The choice

Objects below 64 KiB are pushed directly if relaying them would add more than 256 requests, plus one for each 64 KiB of their copies. So small meshes relay as before, large files always do,
and the requests of a batch are bounded by its bytes at every size. 64 KiB is a judgement, and other values were not measured: at 96 servers a request cost about 5 ms of CPU time, which is also the time of 64 KiB at 100 Mbit/s.

Two costs remain. A publisher with a slow uplink needs about five times as long for small files on a large mesh. And files of 64 KiB to about 1 MiB still take up to one request for each copy on 600 servers, or 30,000 for a batch of 320 MB.
Three feeders with a buffer would remove both.

## What I expect on 600 servers

It [was run later](loading-600-servers.md), and [the requests of a batch hardly counted](work-for-each-epoch.md). A batch of the default sizes becomes about 600 pushes, 600 spot checks and 600 pins, with no requests between servers but for its few large files.
It is the path that cost about 40 ms for each file in the earlier run with files of 100 bytes, which included voters that were spinning on a commit.
From 12 to 96 servers the cost rose by 0.068 ms for each server, which extrapolates to **43 ms at 600**. The ledgers' share of that is at least 13 ms. So I expect 30 to 45 ms, and a miss of the aim of 30.
The seven copies themselves cost about 2 ms. What grows with the servers is the ledger and the requests of a batch, which a profile of that run should separate.
Each of eight publishers must send about 45 Mbit/s to load 2 million files in 15 minutes.
