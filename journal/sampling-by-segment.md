# An audit sample reads one segment of its shard

A model did this work and its testing.

**Problem.** A sample picked a shard by its totals, and then read all of it. The genesis fixes the number of shards, so the cost grew with the archive.

| Option | Result |
|---|---|
| More shards, by an admin change | Not built. Placement, inventories and repair all depend on the shard, and every copy would move |
| A random window of IDs, with rejection | Not built. It needs no state and is exact by file. By byte it needs a bound on the sizes, and one large file among small ones makes nearly every draw fail |
| Stored totals for finer ranges | Not built. The first sample would be cheap too. But an existing ledger needs a migration, each commit writes more, and a rollback leaves them stale |
| **Totals for ranges of 32 to 64 files, in memory** | Chosen. One scan builds those of a shard, and each commit updates them |

`BenchmarkSampleObject`, µs for a sample by byte, alternately, three runs on a loaded machine, with the ledger in memory:

| Files in a shard | The archive, at 14 bits | 242c180e | After |
|---|---|---|---|
| 122 | 2 million | 42, 29, 37 | 20, 20, 17 |
| 1,220 | 20 million | 317, 270, 297 | 15, 13, 13 |
| 12,200 | 200 million | 4,313, 4,004, 4,240 | 31, 31, 29 |

A segment has 61, 38 and 48 files in those rows. The last row also copies and weighs 256 totals, which is the one term that still grows with the shard.

**Exactness.** A filter by epoch or by a repair's cursor excludes part of a segment. Picking by the totals would then favor a new file beside large old ones. So a segment is accepted with the share
of its weight that matches, and gets its exact weight after a rejection. `TestSamplesOfALargeShardFollowTheWeightsAcrossCommits` checks the distribution. Trials and the samples of a repair use the same draw, in place of their own scans.

**A wrong expectation.** The scans were a small part of a server's cost at 20 million files: 2.6 samples a second at 0.3 ms are 0.08% of a core. They would have been 1% at 200 million.

**What remains.** The first sample of a shard still scans it. Among 2,000 servers that is 57 shards for each new target, once in 10 minutes, against 1,500 samples.
In a small mesh every shard is a target's, so the first hours after a start cost as much as before. A filter that excludes nearly all files may read the whole shard.
