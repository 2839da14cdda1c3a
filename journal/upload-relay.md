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
For that reason the publisher also cancels backups that it no longer needs.

## Long round trips

One connection carries about 3 MiB in a round trip, or 15 MB/s between `eu` and `asia`.

| Option | 256 MiB to the `asia` holder, *local* |
|---|---|
| 16 responses that each carry every 16th block of 256 KiB, read in turn with no buffer of our own | Not finished after 10 s |
| The same with blocks of 64 KiB, the initial receive window | 20 s, and over 24 s |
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
Without it, 100 MiB through a feeder capped at 100 kB/s takes 17 minutes; with it, under a minute of virtual time.
