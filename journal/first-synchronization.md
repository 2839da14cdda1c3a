# A large import is sorted and written once

A model did this work and its testing.

**Problem.** A first synchronization had grown [17 times for 10 times the entries](separate-machines.md#20-million-files). `BenchmarkJoinLargeMesh` runs it in a real process, apart from its source.
In a profile of 10 s at 20 million entries, 39% was in lookups of pages and 24% in compactions. Pages are keyed by their hash, so they arrived in random order:

- Each was first looked up, to resume an interrupted transfer. That read the filters of up to 64 files in level 0, which did not fit the cache.
- Compactions rewrote the pages, although they were in blob files.
- The rebuild of the indexes read every page again, in random order.

| Option | Result |
|---|---|
| A larger cache and memtable, and no limit on the depth of blob references | Not built. It moves the size from which the cost grows, and takes memory or descriptors |
| A log of pages with an index in memory | Not built. That index grows with the archive |
| **Sort the pages on disk and ingest finished tables, and sort the entries as their leaves arrive** | Chosen. The ledger is empty meanwhile, so the lookups cost nothing. The two parts were not measured apart |

One run before and two after, at load averages of 35 to 165, so wall times are not comparable. Reads and writes count system calls, sockets included.

| | 2 million, before | After | 20 million, before | After |
|---|---|---|---|---|
| CPU, s | 24.9 | 13.3, 14.9 | 232.5 | 143.3, 138.1 |
| Read, MB | 1,551 | 762, 747 | 31,755 | 7,296, 7,289 |
| Written, MB | 1,165 | 1,119 | 14,946 | 11,275 |
| Peak resident, MiB | 170 | 171, 172 | 323 | 316, 306 |
| Wall, s | 16.7 | 8.4, 10.4 | 148.9 | 87.3, 91.2 |

Ten times the entries read 20.5 times the bytes and wrote 12.8 times. They now read 9.7 times and write 10.1 times. The factor of 17 in time did not recur here: the page cache held everything, and CPU time grew 9.3 times.
A first version decoded the leaves under the sorter's mutex. It took 12.0 and 123.2 s, under a higher load.

**Resuming.** Spooled pages are not readable. An error stores them, and so does a checkpoint every 2 minutes, which bounds what a crash or a shutdown wastes. Each checkpoint is a sorted run that Pebble merges later.
Imports of up to 8 MiB are one batch.

**Roofline.** The transfer is 1,742 MB: 28 s at 500 Mbit/s and 279 s at 50. The indexes follow it, so a server at 50 Mbit/s misses 5 minutes. It would have to serve before it has every page, or fetch a form without the hashes of pages.
One core needs 140 s. Of the download's CPU time, parsing and hashing pages took 24% and decoding and spilling entries 40%.

**What limits the next tenfold.** The sorter holds two of its 256 buckets, which grow with the archive, so it needs a second level. One peer serves all pages, by random reads, which needs its ledger in the page cache or on an SSD.
A server that is far behind but not empty still rebuilds its indexes by a scan.
