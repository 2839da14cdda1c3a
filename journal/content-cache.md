# One content cache for a machine, and one for a site

A model wrote this code and its tests, and took these figures.

**Problem.** A gateway forgot its pieces after 10 minutes and at its exit, the library's `Snapshot` read ahead into its own memory, and Python kept nothing.
Read-ahead existed three times. 200 runs of `get` moved 6.1 GB for one file of 31 MB. A mount needed a cache too.

Unless they say otherwise, the figures are from the emulated network of `benchmarks/data-sets.sh`, on a shared machine of 32 cores with a load of 40 to 150. Bytes are exact there, and times are not.

## The store

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| The mirrors' cache of pieces, made persistent | Its index is in one process, and its unit is 1 MiB, so a random range of 64 KiB costs 16 times its bytes or is not cached |
| A sparse file for each object, as rclone has | 37,000 chunks are 37,000 inodes in a home directory with a quota. The bound needs a shared counter and a scan to evict, and a file larger than the cache needs holes |
| Pebble or SQLite | Pebble has one process. SQLite needs a lock for each write, which a paused job would hold |
| A set-associative file of 16 KiB blocks | Small files waste most of a block, and its writes are random |
| **A circular log with a mapped index, and no lock** | The bound holds by construction. Every race, torn write and stale page ends in one check: a checksum that is seeded with the key, after the copy |

The log evicts in the order of writing, so a block that is read in its oldest quarter is appended again. A working set above three quarters of the cache is therefore rewritten at each pass.
Each unit has its object's ID, since the index alone forgets duplicates, and a retirement has to erase those too.

BLAKE3 at each hit would also stop another user's forgery. It needs the proofs, which bulk reads did not keep, and about 45 µs for 128 KiB at 3 GB/s. A whole hit of 128 KiB takes 24 µs
(`BenchmarkReadBlocks`), nearly all of it the kernel's copy. So each user has a private file, and users share through the site cache, which is verified.

Four gateways with one cache read the same 1 GiB at once, and received 1,161 MB. With a cache of 64 MiB, one process killed, one paused and 200 random overwrites of the file, the three survivors returned the right bytes.
So did a gateway on a volume that filled during the read, and one that started on a full volume, where the mapping faults.

## Read-ahead

The gateway's prefetcher counted credit, growth periods and pins. Now a window is a factor times the reader's recent bytes. In simulated round trips of 100 ms:

| Access | Before, as the test's bound | Now | Bytes fetched for each byte read |
|---|---|---|---|
| 32 MiB in sequential ranges of 64 KiB | 30 | 4 | 1.00 |
| 1,000 small files in order | 15 | 5 | 1.00 |
| One file of 40 MiB | 6 | 2 | 1.00 |
| 8 MiB from the middle of a file | | 9 | 1.62 |

Wrong guesses:

- A stream also fetched the head of the file that was being read. Reading 64 KiB of each of 200 large files then fetched 8.6 times the bytes. It now skips such a file: 1.00.
- Only a miss started a stream. A stream also lists ahead, so `tar` of 37,000 cached files through a new mount took 25.7 s, against 8.2 s cold. Any first read now starts one: 7.0 s.
- Each hit waited up to 2 s for its retirement check while no mirror answered. One read in 30 s does now.
- Python's own read-ahead of 16 times multiplied that of the bridge. Removing it cost a request for each read, so a small batch stayed:

| Python, one run of two | Stream of 16 times | One request for each read | Batch of a quarter |
|---|---|---|---|
| Received for 10 columns of 1 MiB | 37 MB | 19 MB | 21 MB |
| 256 MiB cached, in reads of 64 KiB | 0.14 s | 0.76 s | 0.28 s |
| The same, cold | 0.85 s | 1.46 s | 0.88 s |

## The site cache

Treating the gateway as one more mirror of the scheduler was rejected unbuilt. Its hedges go to the mirrors whenever the gateway waits for its own fetch, which is every miss.
So a client has a small queue for the gateway, and a stalled request asks `/healthz` to tell a slow uplink from a dead process.

`benchmarks/site-cache` runs 600 jobs that read 4.5 GB, of which 220 MB are distinct. The ratio is the bytes on the site's interface over the distinct ones.

| Design | No restart | Killed for 1 s | Killed for 5 s |
|---|---|---|---|
| A client goes to the mirrors at the first failure | 1.06 | 1.61 | |
| It waits up to 3 s for a restart | 1.08 | 1.06 to 1.09 | 2.41 |

No job failed in any run. The wait costs each new client 3 s while the gateway stays down. The rest of the ratio is the rounding of columns to blocks, proofs, headers and queries.

A lookup first asked a mirror for the newest epoch through the gateway, also under a valid certificate. In a profile, 46 of about 55 running jobs waited for that. It now takes only the pages, and the ratio with a restart fell from 1.07 or 1.08 to 1.03 or 1.04. (Three runs under a load of 1,200 had 1.07 to 1.09.)

`get -r` of `large`, `mixed` and `chunks` took 2.5, 1.8 and 1.1 s from the mirrors, 3.5, 1.6 and 2.0 s through a cold gateway, and 0.85, 0.31 and 0.67 s through a warm one, in single runs.

## The gateway, before and after

242c180e and c125bb56 ran alternately on 32 vCPUs with nothing else in the guest, with one seed for each pair. The host was busy: the vCPUs waited 0.5 to 588 s in a run.

| | Before | After |
|---|---|---|
| Warm random ranges, over nginx | 1.26, 1.18, 1.59 | 0.98, 1.23, 1.14 |
| 1,000 cold sequential ranges, s | 2.55, 1.48, 2.29 | 1.47, 0.83, 1.44 |
| rclone, `chunks`, s | 24.1, 10.9, 12.2 | 13.1, 9.6, 12.1 |
| `get -r`, `chunks`, s | 5.2, 1.8, 1.4 | 1.7, 1.4, 1.8 |

Only the sequential ranges differ by more than the noise. The earlier code also met 1.5 times nginx in two of three runs there, and on the loaded machine the new one took 1.1 to 2.1 times.
A range of 64 KiB used to take two writes, since its header and body exceeded a buffer of 64 KiB. It takes one now. That change was not timed alone.

## What stands in the way

- A cached file through a new mount takes 0.67 s for 1 GiB, where a local file takes 0.15 s. The store is not the limit: the reader's thread is busy with the kernel's pages of 4 KiB.
- rclone needs over 24 CPU-seconds for `chunks` through the gateway, cold or warm, and took 3.6 s for a local copy of it. So no cache brings it to the time of `get -r`.
- A warm range is copied, checked and written, where nginx uses `sendfile`. The check has to follow the copy, since another process may overwrite the block.
- Manifest pages are not in the file, so a new process lists from a mirror or the site cache again.
