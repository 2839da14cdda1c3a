# Uploading each byte once

The publisher sent all seven copies itself: 7.7 to 10.7 bytes for each byte on the reference network, and 121 to 161 s for 1 GiB from a 4 Gbit/s link.
The author and the testers of this design are models. Figures marked *local* are single runs on a machine with a load average of 20 to 100.

## The limits

The benchmark's mesh has 28 servers, five of them at 2,000 Mbit/s: two in `eu`, two in `us` and one in `asia`. Most objects therefore need a fourth receipt from a 500 Mbit/s server.

| Data set | Limit of the transfer | Why |
|---|---|---|
| 1 GiB | 17.7 s | One object through one 500 Mbit/s link. Hashing, about 1.2 s, comes before it, since the ID decides the holders |
| 650 MB in 2,900 files | 1.3 to 2 s | The publisher's link, and four copies over all links in proportion to their rates |
| 366 MB in 37,000 files | 0.7 s | The same. It also needs over 4 MiB of changes, so at least two epochs and a third for the commit |

## Who moves the bytes

| Option | Result |
|---|---|
| The feeder pushes on, as in HDFS | Not built. A slow holder stalls the whole pipeline unless it is buffered on disk, each hop must learn its successor's offset, and receipts would return through relays that can drop them |
| Holders fetch a finished copy with the verified downloader | Not built. It cannot start before the first copy is complete: 4.6 s more for 1 GiB, before the 17.7 s |
| **Holders fetch from the source's temporary file while it grows** | The disk decouples the hops. The fetcher knows its own offset. Responses pass the existing pacing and caps. The publisher keeps a direct connection to each signer |

The relayed bytes are verified only at the end of each object, so a lie costs that object's transfer. Proofs for each piece would need the publisher to keep the tree of every file.

Only four holders receive a large batch during the upload. With all seven, the 50 Mbit/s servers are still fetching at the certificate, and their repair fetches the same bytes beside the job.
For that reason the publisher also cancels backups that it no longer needs. [A later decision](bugs/relayed-upload-onto-full-servers.md) replaced both rules.

## Chain, tree or first holder

Three runs on a quiet 32-core machine. The three meshes ran side by side, so these are slower than one alone. Seconds.

| First source of a holder | Commit | 512 MiB | 2,900 mixed files |
|---|---|---|---|
| Its predecessor in a chain | 6e617eb4 | 16.9, 19.1, 19.2 | 20.8, 13.9, 15.7 |
| The first holder | 7248799d | 13.4, 14.6, 15.8 | 20.1, 14.2, 15.7 |
| **A tree: the last holder that is as fast, preferably in its region** | 845f1974 | 15.4, 13.3, 12.6 | 18.8, 14.7, 15.7 |

The chain loses because its last, slowest holder often reads across the longest round trip. The tree and the first holder are within each other's range.
I kept the tree because it spreads the sending: the first holder alone would send three copies beside its readers. That benefit was not measured.

## Where the time goes now

One mesh on that machine, three runs, the data sets in the order chunks, mixed, large, with at most 12 s between them for the remaining copies. Seconds from the start of the command.

| | Hashed and planned | Last push | Last quorum | Last certificate | Exit | Goal |
|---|---|---|---|---|---|---|
| 1 GiB | 0.9 to 1.0 | 9.0 | 23.3 to 23.6 | 23.7 to 24.0 | 23.8 to 24.1 | 25 |
| Mixed | 0.4 | 3.3 to 3.6 | 7.8 to 9.8 | 9.7 to 12.5 | 9.8 to 15.9 | 8 |
| Chunks | 1.4 | 11.3 to 15.6 | 13.2 to 17.5 | 21.6 to 24.9 | 25.0 to 28.9 | 10 |

- **Chunks gained no time.** The first four batches have their receipts at 6 s. Each batch then waits 2 to 9 s for its certificate, and the other four start only after those. The commit takes 1.5 to 3.4 s, and the wait for freshness 3.4 to 4.1 s.
  The servers together used 220 to 245 CPU-seconds, including the later copies, which is 7 s of the whole machine. A profile of the servers had no dominant cost: fetching 12%, the ledger 13%, repair 5%.
  No physical limit forbids 10 s on separate machines. Uploads have since got [their own window](batch-windows.md).
- **Mixed** loses 4 to 6 s after its pushes. The holders were still repairing the chunks, which the prediction does not know. Loading every link in proportion to its rate also makes each batch wait for the slowest of 28 servers.
- **One push** carries 130 MB/s, half of its feeder's link. I did not find the cause.
- The run of 20 GB beside the reference load was not made.

## Small batches

I first relayed everything above 64 KiB, and then sent batches of up to 2 MiB to all seven from their feeder, so that a paused holder costs no timeout.
`TestPartitionsLeaveNoExtraHoldersAndBlockNoSave`, which saves 1.3 MB onto nearly full servers, then ended with six audited holders in 5 of 12 runs, against 0 of 8 with direct pushes.
In the run that I examined, seven servers stored the file, and one did not claim it. My guess is that its shard lacked another file, which a full server does not repair.
Batches of up to 2 MiB are therefore pushed to all seven, as before. A larger batch onto nearly full servers could end with fewer than seven holders: see [the two causes](bugs/relayed-upload-onto-full-servers.md).

## Long round trips

One connection carries about 3 MiB in a round trip, or 15 MB/s between `eu` and `asia`.

| Option | 256 MiB to the `asia` holder, *local* |
|---|---|
| 16 responses that each carry every 16th block of 256 KiB, read in turn with no buffer of our own | Not finished after 10 s |
| The same with blocks of 64 KiB, the initial receive window (a453c336) | 20 s, and over 24 s |
| **Pieces of 2 MiB, each drained into memory at once** | 512 MiB ended 1.2 s after the push, in 5.7 s |

I first blamed slow start, and shrank the blocks. `ss -ti` then showed one stripe with an empty receive queue and 15 with full ones.
My reading is that BBR takes a full receive window for the path's rate, so coupled connections all leave their start-up early. I did not test that with another congestion control.

Sixteen connections into a 50 Mbit/s link retransmitted 10% of their bytes, and 15 into a 500 Mbit/s link silenced its answers to the publisher for 2.5 s. So the window follows the certified rate and the source's region.

## Faults

With seven direct uploads, three holders could fail at no cost. Now a fault costs a timeout, and the virtual-time tests showed what that needs.

| 512 files of 1 MiB; 10% paused, 30% slow, no certified rates. The test's limit is 5.0 s | Virtual time |
|---|---|
| Seven direct uploads | 3.1 s |
| Four holders, one backup for each failure | 13.8 s |
| A stalled push also discounts that server's job, and the test's fake streams by object | 6.8 to 9.3 s |
| Jobs lag by the median push too | 4.5 to 6.2 s |
| Polls of half a second | 3.9 to 5.8 s |
| The first failure adds all the rest of the seven | 3.6 to 5.1 s |
| The delay between rounds doubles half as often | At most 4.7 s in 160 runs |

Two bugs had one cause: a job did not name the holder that later became the feeder, and waited 8 s. Every job now names all other holders.

A lone push cannot tell a slow feeder from a slow uplink. A race against a second holder would send bytes twice. Moving the push costs almost none, because the other holders have the same offset.
Without it, 100 MiB through a feeder capped at 100 kB/s would take 17 minutes; with it, it takes under a minute of virtual time.

## A deadlock among more than 32 servers

A trace of [a publish after a restart](first-epoch-after-a-restart.md#a-third-trace) on 60 servers showed thousands of requests that ended after 3 s, at sources that had the offer and not the object.
A job runs at most 32 requests. With small files it has one for each of about 50 sources, and each spans the whole batch. So all 32 can wait for objects that their sources have not requested yet, because those wait too.
Only the timeout ends that. The measurements above had 28 servers.

| Option | Result |
|---|---|
| Requests in rounds that fit the window, so that the earliest missing object is always requested | Free of deadlocks, but 1.6 objects for each request by calculation. Not built |
| More requests at once | It moves the limit, and the window's bytes allow the same cycle. Not built |
| Among more than 32 servers, objects below 2 MiB come from the feeder (chosen) | A push waits for no job. Without any fault, 3,000 small files had their receipts after 3.0, 3.2 and 3.3 s instead of 35.8, 25.0 and 22.8 s, in alternating runs on 4 CPUs |

The feeder then sends six copies of those objects. That was not measured on limited links. In a smaller mesh the cycle remains possible if a job's requests exceed its window in bytes.
**Wrong guess:** that unknown addresses after the restart caused the stall. With that fixed, the publish took 62 s.
