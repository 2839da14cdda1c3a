# Uploads yield to votes, freshness and audits

On 600 servers, eight publishers of small files marked every answer and stopped epochs. [Fewer requests](small-files-on-many-servers.md) remove that load, but not the next one.
The author and the testers are models. All figures are single runs on a shared machine of 32 cores, at load averages of 60 to 680.

## The CPU

Go's scheduler has no priorities, so a vote beside 1,000 runnable uploads gets a thousandth of the time.

| Option | Result |
|---|---|
| Threads with a low priority in the kernel | Not built. Such a thread keeps one of Go's processors, and delays each garbage collection |
| A few slots, held while an upload works | Not built. Each wait for a socket or a disk would have to release its slot, or a stalled one blocks all |
| Refuse uploads above some scheduling delay | Not built. A refused publisher turns to further ranks, which adds copies and then repairs. It also needs a threshold |
| **Before each step, wait outside the run queue, and then pass through it** | Chosen. Three lines, with no timer or threshold, and no slot is held during the step |

The object store yields for each block that it writes or checks again, so uploads, relays and repairs are all covered. Storing 512 MiB on tmpfs ran at a median of 539 MB/s with it and 549 without, in eight runs each that ranged from 483 to 601.

Eight publishers of the generated archive, with a reader and a small save every few seconds. The data is on tmpfs. The servers are confined to a few cores, which other work used too.

| Servers, cores, seconds | Build | Marked answers | Longest time without an epoch | Copies stored | Connections | Small saves after the first, s |
|---|---|---|---|---|---|---|
| 48, 4, 50 | Limits on disk calls only | 118 of 142 | 49 s | 206,552 | 91,337 | Failed |
| | With yielding | 53 of 442 | 21 s | 40,756 | 107,833 | 2 to 22 |
| | And direct pushes | 39 of 645 | 34 s | 2,852 | 5,674 | 15; failed |
| 24, 6, 50 | Limits on disk calls only | Saturated, and without a quorum at times, for over 2 minutes after the publishers were killed. I ended it | | | | |
| | With yielding; these batches are relayed | 101 of 467 | 27 s | 2,193 | 64,308 | 0.5; 41 |
| 24, 6, 45 | And 128 requests for each server, retries that join, and slots for short uploads | 1 of 662 | 9 s | 190,141 | 28,220 | 4 to 8 |
| 32, 16, 75 | And small objects from their feeder; 80,000 files in all | 0 of 1,987 | 8 s | 560,098 | 14,153 | 1 to 6 |
| 64, 24, 75 | The same; most files are pushed directly | 0 of 1,970 | 8 s | 607,549 | 5,550 | 0.2 to 8 |

In the last two rows all publishers had finished after 35 s. No run with yielding showed an unverified server. A copy counts once its batch is committed, so the third row, in which each server shared 6% of a core among 30 pushes, has few.

**Wrong guess:** that yielding would suffice. It protected the votes and made the uploads worse. About 1,500 relay requests waited at each server, longer than their timeout of 3 s.
The objects of each failed request then went to different next sources, so the requests multiplied until each carried one file. Bounding them, and merging the retries, raised the copies 87-fold.
My first version also yielded before a source's header and for each object that it sent, which turns a queue into silence. It now yields after each write.

## The disk

| Option | Result |
|---|---|
| One limit of 16 `fsync` calls for each disk | 34 threads on the median of 48 servers, on one ext4 disk. But 283 commits waited for the limit on one server, and no epoch came for 56 s |
| One commit for each job | Not built. It needs batches that merge, and does nothing for 32 concurrent pushes |
| **That limit, and a shared `syncfs` once all running steps have 64 paths** | Chosen. No step waits for more than 64 `fsync` calls of others, or two `syncfs` calls |

A `syncfs` reports a failed write only to descriptors that were open before it, and only once. So the writers share one descriptor, and a failure fails all that were open.

With the final design on one ext4 disk, eight publishers saved 5,000 files each on 16 servers with 8 cores in 31 to 36 s. None of 1,809 answers was marked, small saves took up to 5 s, and the median server had 49 threads.

## What remains

- Yielding orders the work of one process. With 12 servers on each core, 6% of the answers were still marked, since the kernel shares the core equally between one server's vote and another's upload.
- A vote's own sync shares the device with up to 17 of the uploads. Nothing was run on a hard disk, or on 600 servers.
- Uploads advance together, not oldest first. Under overload, all batches finish late.
- In the last row, 8% of the copies were surplus. I did not trace whether backups or repairs made them.
- Decoding and applying a large change does not yield, since epochs need it.
