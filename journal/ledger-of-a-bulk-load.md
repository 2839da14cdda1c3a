# The ledger of a bulk load

A model did this work and its testing.

## Problem

Every server applies every entry. For 30 ms a file on 600 servers, each has 50 µs. The [first load](loading-600-servers.md) took about 100 µs with 800,000 files, nearly all in the ledger,
and a commit of 100,000 files took 19 to 30 s. Profiles of those servers showed:

- A commit read its stage three times and its new pages twice, at about 100 µs for a stored page. It rewrote each file's index record, or above a threshold rebuilt the whole index.
- A batch was decoded by reflection, and encoded again to check its form. A voter applied it to the stage twice, with a descent of the tree for each row.
- Holders, the metering, the backup and the auditor each read the epoch's pages or its set back from the disk.

A small mesh of real servers on the shared machine was too slow to reach 2 million files, and its holders hid the ledger. `BenchmarkBulkLoad` replays recorded epochs instead:
8 interleaved stages of 250,000 files, with the receipts of 600 servers and the certificates of 150 voters. Its mirror decodes and applies each set, and its voter checks it first. Both then scan for added objects.

## Roofline

| For each file | At least | Before | After |
|---|---|---|---|
| Bytes stored: set 170, row 125, entry 105, indexes 200 | 600 | 5,283 written | 1,750 |
| Reads of stored pages, by the ledger itself | Its row, once | Its row 3 times, and its entry 3 to 10 times | Its row, once |
| Writes of its index record, before compactions | 1 | 1, and 4.5 in rebuilds | 1 |
| Bytes allocated | About 1,000 | 22,200 | 6,200 |

The page counts come from reading the code. About 900 bytes are hashed, which is 1 to 2 µs. With the writes and a sort, I estimate the limit at 8 µs on the loaded machine below.

## Steps

Single runs on a 32-core EPYC at load averages of 100 to 700, so equal runs differ by up to 15%. CPU time in µs for each file. Changes in one row were not timed apart.

| Step | Mirror: batches, commits, afterwards | Voter | Longest commit, CPU s | Written, bytes |
|---|---|---|---|---|
| Before | 43, 109, 7 = **159** | 179 | 29.2 | 5,283 |
| Pending records, a merge for the rebuild, range deletion, pages in memory, a direct decoder, shared descents | 31, 13, 1 = 45 | 60 | 3.7 | 2,478 |
| Finished tables from 4,096 changes, and writes of 64 KiB | 31, 10, 1 = 42 | | 3.3 | 2,523 |
| A Bloom filter of the index's keys | 26, 11, 1 = 38 | 49 | 3.2 | 2,439 |
| Level 0 compacts at a depth of 8, not 2, into a base level of 64 MiB, not 16 | 24, 8, 1 = 33 | | 2.5 | 1,801 |
| Separate files for the index, the pages and the sets | 36.5 without and 35.7 with, at the same time | | | 1,874 and 1,746. Peak disk 618 and 512 |
| Pages read in batches | 22, 7, 1 = **30** | 39 | 2.0 | 1,784 |

All steps together, in three alternating runs on a quiet machine with 32 cores:

| | 45070008 | fa5b9e73 |
|---|---|---|
| Mirror, µs for each file | 107.0, 107.9, 99.9 | 22.7, 21.6, 22.0 |
| Voter | 116.8, 119.8, 111.3 | 30.4, 26.7, 28.1 |
| The mirror's longest commit, CPU s | 20.5, 19.3, 17.6 | 1.6, 1.3, 1.1 |
| One commit of 250,000 additions to an empty archive: build, check and store, wall s | 2.3, 2.3, 2.0 | 0.5, 0.6, 0.6 |
| The same for replacements | 6.4, 5.8, 5.5 | 3.4, 3.2, 3.4 |
| An import of those replacements, wall s | 6.1, 5.8, 5.4 | 5.7, 4.3, 4.3 |
| Peak heap of that benchmark's four ledgers, MiB | 424, 428, 430 | 1,242, 1,180, 1,196 |

## The commit's index

| Option | Verdict |
|---|---|
| Rebuild | 8 commits index 9 million entries for 2 million files. Removed |
| Sort the changes, look up each, and ingest tables | Built, for replacements and far imports. By the first load's profile it would take about 17 µs for each file, a third of the budget |
| Write the final records without a lookup | Needs the same knowledge of which objects are new, and keeps the writes and their compactions |
| **The staged record already has its path, and one key gives its stage a commit epoch** | Nothing for each file but a flag for its shard |

The difficulty is to know, without a lookup, which objects are not simply new. Each of those has a key of its own while it is staged, and a commit loads their first 8 bytes. A false match only takes the ordinary path.
A stage is named by a local number, since a publisher could make short hashes of names collide. An import cannot know that a stage was committed, so it decides for each object: the record stays pending only if
its whole change is that its row has gone and an equal entry has the stage's epoch. `TestImpliedCommitAnswersAsOneThatRewritesEachRecord` compares every answer with a ledger that rewrites each record.

No certified rule has changed: the benchmark's epochs were built before the first step, and the voter verifies them to the same roots.

## What failed

- **Ingested deletions had no effect.** Pebble marks them obsolete in a table that is written with the options of the last level. The sequence keys of the crash tests showed it.
- **Writing tables instead of a batch** was to save the log and a sort of 4 µs. The total fell by 3, within the noise. I kept it, since the merge was there anyway.
- **A deeper level 0 alone** gained 1 to 3 µs, and a depth of 16 with a base level of 256 MiB and blocks of 16 KiB no more: each lookup then probed more files. It paid only after the filter.
- **A limit of 256 blob references** instead of 64 saved 2% of the bytes, and needs more descriptors. Not kept.
- **The block cache was empty [a third time](separate-machines.md#bulk-publish-200-servers-on-50-machines).** One iterator for the whole merge kept the epoch's batch charged to it, and a commit of 250,000 replacements took 44 s.
  The load of new files did not show that, since it has no lookups at a commit. The merge now follows the flush.
- **The list of deleted pages preceded the head,** which [a tester turned into a lost stage](bugs/interrupted-commit-deletes-an-open-stage.md).

## The wait of a commit

In the second load on 600 servers, 22 to 49 s passed from a stage's last batch to the end of its command, although successive commits ended 5 to 18 s apart. A pool is ordered by the last valid epoch,
so a commit followed every batch that was drafted before it. Eight publishers have at least 32 submitted, and that mesh certified about 1.3 a second, which makes 25 s. The first commit took 33.5 s.
That is an inference from the code and those rates: no log has the time at which a commit reached a pool.

A commit now passes large publications, but no older small one, and other changes still get the epoch after it. The load as a whole is no shorter. This was not run on 600 servers.

## Costs

- b6a80594 refuses a ledger that has numbered a stage. A stage that it began is committed by rewriting each record. Both were run with real servers.
- During a bulk load a server keeps up to 48 MiB of pages, three sets and a filter of 8 MiB or more. A proposal keeps up to 48 MiB of pages. Two real servers that also held a third of 600,000 files peaked at 401 and 469 MiB.
  On 600 servers the typical one had about 480 MiB, against 390 in the first, smaller load. The highest had 1,174 MiB, against 722, which I did not trace.
- A first synchronization now writes the index by SHA-256 after that by ID, not beside it. I did not time it again.
- After a load, level 0 can keep 8 overlapping files instead of 2, and a cold lookup probes each one's filter. Late in the load, a random lookup by ID took 29 µs against 27 (one run each, at the same time).
- A staged record has its path, and an object that is not new has one more key while it is staged.

## What remains

In the mirror's profile, Pebble's flushes and compactions take about 11 µs, the index update 4, the stage's rows 3, reading them back 3, and decoding and encoding the set 2. The voter adds 4 for 600 signatures a batch, and 2.5 for conflicts within a set.

- An index of fixed-size records, merged by copying, would save most of the first two. It would replace Pebble for one key range, with its own recovery.
- Batches of 10,000 files would halve the signatures and the uploads' requests. Not tried.
- A server that imports three epochs at a time, together with its source, took 17 µs for the batches and 26 for the commits, before pages were read in batches. So imports are the cheaper way through batches, and sets through commits.
