# Starting every repair in time

## Problem

The [promise check](promise-check.md) found files with 2 or 3 holders that got no repair for over 120 s, on a side of a partition with 15% of the servers.
**My first explanation was wrong.** I wrote that such a side must copy the whole archive, that bandwidth is finite, and so that no order could keep P4.
I had not measured the repair's throughput. The side's CPUs were 17% busy, and its median server fetched 13 files a second.

To reproduce it on one machine: 272 servers of 68 operators, 200,000 files, then SIGSTOP of all but 40 servers, and of a different 4 of those every 30 s.
A stopped process accepts connections and never answers, like a partition that drops packets. `fault partition` refuses at once, which is why no earlier test saw this.

## Causes

| Cause | Effect |
|---|---|
| A job stored its files in order, and ended at the first timeout | One paused sole holder among a job's 60 shards stopped it. Each job did a few shards in 10 s |
| All 4 to 6 repairers of a shard took it at the same priority | A shard with 3 holders waited until every shard with fewer had 7 |
| A shard that had failed once waited behind all those with no holder | It stayed there after a holder had returned |
| Under CPU pressure the pacer allowed 2 fetches | A promise was traded for read latency |
| A running job was never interrupted | Found by reading: 4 routine jobs of 1 GB on a slow link would delay any emergency for an hour |

## Options

| Option | Outcome |
|---|---|
| Count a queued shard as started | Rejected: it changes the report and protects no file |
| Give each queued shard a time slice | Rejected for the same reason. It also delays the shards with one holder |
| Order by holders plus the repairer's position | Best for the rarest file, but a shard with 3 holders still waits for 3 copies of each shard with 1. Kept for the later copies |
| **The first copy of every shard below 4, then the above** | Chosen. The work before the last start is one copy of the files at risk, spread over all servers. The price: the third copy of the rarest files waits for that |
| Cancel a running job for an urgent one | It would discard a partly fetched large file. An urgent job instead starts beside the 4, which stop after their current files |
| A timeout for each fetch | On a slow link all fetches share the bandwidth and would all expire. The timer is per job, and any progress restarts it |

## What each change gains

The reproduction above, one run each, on 8 cores of a shared machine whose CPU pressure was 37% to 67%. The holder counts fall between 30 and 60 s after the pause.
A third of the files have no holder on the side. The table counts the others, from one observer.

| Code | Files that a server fetched by 110 s | Files with 1 holder at 140 s | Files with 1 to 3 holders at 170 s |
|---|---|---|---|
| 0422538 | 903 | 70,140 | 128,711 |
| 566d5f3, everything | 14,206 | 446 | 133 |
| Without the new order and urgent jobs | about 11,600, interpolated | 356 | 723 |
| Without the pacer's floor of 32 | about 5,700, interpolated | 17,249 | 56,413 |

Nearly all of the gain is from not waiting for silent sources, and about 40 s from the pacer's floor. **The order shows no gain here**: with files of 1.5 KiB
the whole backlog takes a minute, and a claim needs 30 s to be seen. It matters when a shard takes minutes, which only the queue's unit tests cover.
On the cluster, the checker's 80 violations on 0422538 became 0 with the first version.

## Shards with a file that has no holder

The next cluster runs found 3 more violations. A holder had been offline during a bulk publish, and was the only one on its side of the partition. The shard's
rarest file had no holder, so the shard had the lowest priority. No repairer could complete it, so none ever claimed the older files. One lost file would do the same for good.

| Option | Outcome |
|---|---|
| Report the shard as a running repair | The copies would stay unaudited and uncounted |
| A second epoch and shard set in the inventory | Exact and unbounded, but a new attestation format that the released version refuses |
| **Claim the shard and list the absent files as missing** | Chosen. The format allows 256 IDs, and 176 are for this. Past that, the copies are made but not counted |

`TestOlderFilesOfALaggingSoleHolderAreRepaired` takes 10 to 18 s, and fails after 2 minutes on the commit before. The unit test then failed in 10 of 31 runs on
overloaded cores, for two more real defects. An emergency counted holders as of the epoch at its start for as long as it lasted, so a holder that lacked later files
counted as a full one. And a claim that was refused while the repairer's own inventory lagged was never tried again. After both fixes it passed 180 of 180 runs.

## What review found in the first version

- The stall timer watched the writes to a fetch's buffer. The downloader writes a file of up to 256 KiB only when it is complete, so below about 27 Mbit/s
  every job was cancelled with its link full of useful bytes. It now watches verified groups (`TestSlowLinkIsNoStallWithTheRealDownloader`).
- Only the 2 fetches that held a search permit searched, and the others failed. A retry stored 6 of 200 stranded files. They now wait for a permit.
- The repairer had its own search of all servers, beside the downloader's. It uses the downloader's.

## Repairers that cannot write

In the soak, machines ran out of inodes: partitions had left each server five times its share of small files, and surplus copies go only when a server is full.
Their bytes were free, so a repair that got ENOSPC recorded a shortage that was already satisfied. The servers never said that they were full, stayed the chosen
repairers, and two shards stayed at 3 holders for over 120 s. That this was the cause is inferred: the logs of that period were lost.

A volume with fewer than 5% of its inodes free now has no available space, which also keeps inodes for the ledger. Any other refused write makes the server
full for 3 minutes. 30 minutes, as for a real shortage, would keep a server from refilling long after its operator has fixed the disk.
On a tmpfs with 1,000 inodes, a real server reported that it was full at the next check, and not full after the inodes were freed.
