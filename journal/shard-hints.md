# Sending a lookup to a holder

**Problem.** Placement follows a file's ID, and only the lookup of its path reveals that. On 60 separate machines 55 to 81% of warm reads needed a lookup.
A file of 256 KiB to 1 MiB then took 69 to 81 ms at the median, against 38 to 47 ms for a cached path. [A relay](relayed-lookups.md) helps only
once the region has read the file. With 2 million entries each leaf has about one file that is read, so a page cache does not converge.

**Decision.** A reader fetches a table from paths to shards for each subtree of 50,000 entries that it uses, and sends the lookup to a holder, which relays the file.
[The design](../docs/design/reads.md#relayed-lookups) has the rules. A model wrote the code and ran the tests.

## Options

60 servers in namespaces on an otherwise idle machine: `MTU=60000 benchmarks/wide-area-namespaces.sh --duration 30s`. Pairs are p50; p99 in ms.
444d9281 selects the first four by two environment variables. One run of each cell, in this order. The host delayed the first run and the third of seed 7102.

| Option | Warm, seed 7101 | Seed 7102 | One-shot p50 | Sent for each byte |
|---|---|---|---|---|
| A relay fetches up to 256 KiB | 35; 267 | 37; 376 | 90, 108 | 1.071, 1.086 |
| And the reader connects to its caches early | 33; 214 | 37; 379 | 83, 105 | 1.073, 1.083 |
| And 512 KiB | 33; 214 | 38; 386 | 81, 107 | 1.083, 1.094 |
| And 1 MiB | 32; 222 | 35; 377 | 79, 97 | 1.104, 1.112 |

No limit helped in the first 10 s, whose median stayed at 46 to 54 ms: an empty cache has to fetch. A client's first read now uses 1 MiB, since it has no connection to a holder.

| Seeds 7201 to 7203, alternating | Before, 3a954d70 | Hints and early connections, 8dd95f41 |
|---|---|---|
| Warm p50 | 36, 36, 36 | **29, 28, 29** |
| The p50 of the first 10 s | 55, 49, 51 | **29, 29, 30** |
| Warm p99 | 319, 255, 256 | 279, 249, 250 |
| Sent for each byte | 1.077, 1.068, 1.065 | 1.066, 1.059, 1.057 |
| Seconds that the vCPUs waited for the host | 77, 126, 106 | 37, 9, 63 |

The host disturbed the old commit more, so the p99 shows no gain. A count does not depend on that: with 16 servers and 300,000 entries, 26% of the lookups of files
up to 1 MiB led to a fetch or a second request after the first 10 s, and with hints 0.2%. The limit of the p50 is 22 ms.

| Not built | Why |
|---|---|
| Prefetching the manifest | 90 bytes an entry. It would meet the target with 12,000 files, and need 180 MB for 2 million |
| Sending a leaf's siblings too | 20 KB for each lookup, for 13 of 120,000 files that are read |
| A sorted list of path hashes | It is simpler and detects a new path, but has twice the bytes, which all arrive in a reader's first seconds |
| One table for the manifest | Seconds of CPU time on one server, and 5 MB for a reader of one directory |
| Subtrees of a bounded file count | Those just above the bound split into 15 small ones, each with its own miss |
| Relaying the first piece of a large file | The other pieces still wait for the size |

## On 400 machines

The first version, with 2 million entries and 853 new clients. At 35% of the reference rate the warm p50 fell from 122 ms in the first second to 32 ms after 20 s.
The lookups with a fetch or a second request fell from 88% to 20% at 12 s, and to 5% after 30 s. At the full rate, readers on starved machines collapsed.

| Found | Cause | Change |
|---|---|---|
| Three servers spent 9, 21 and 21% of their CPU time on tables in seconds 11 to 31 | A build reads 3,300 pages from the disk. I had timed it in memory, at 59 ms. Late requests were hedged to servers that then built the table too | One cache of a region builds a table, no request is hedged, and an unchanged table does not expire |
| About 94,000 early connections in 3 s | Four for each lookup | One for each lookup, and two at once |
| Small reads waited up to 1.9 s for a trickling cache, most of them after 10 s | Its distrust had ended. It still ranked first, and its measured rate set the deadline | A cache that is predicted to be 8 times slower than the next is skipped |
| For 5 s, lookups at a paused server were hedged after 0.7 to 2.5 s | Probably another server resumed, and its late answers to early connections entered the timeouts | Those answers are no samples, and the request ends after 1.5 s |
| After the answer, a relay's fetch of 128 to 256 KiB took 46 to 70 ms at the median. The reader's own request for 256 to 384 KiB took 28 to 40 ms | The relay has as few warm connections as the reader | A relay fetches an unpopular file only for a first read. With hints, later readers would not find it there anyway |
| A starved reader received relayed files outside its window, and again for each hedged lookup | A lookup goes first, and counts as a small request. I found this by reading | Only the chosen server relays, and none in a backlog |

The last of these alone did not end an overload of 13 clients behind one link of 700 Mbit/s: one run had 1.88 bytes sent for each byte before it, and 1.93 after. These changes have not been timed apart. Early connections gained nothing measurable among 17 caches. They stay because they find the caches that are down, which a reader among 110 would otherwise meet in a read.

## After those changes

47b4ebbd, which also has other changes of the scheduler. Runs of 20 s, so half of each is the start.

| | Warm | One-shot | Plain |
|---|---|---|---|
| 60 servers, seeds 7411 to 7413 | 33; 334. 28; 278. 31; 384 | 98; 1,176. 87; 454. 90; 720 | 137; 868. 119; 545. 138; 454 |
| HTTPS, MTU 1,500, 28 servers at half the rate, seeds 7401 to 7403 | 31; 1,151. 31; 475. 29; 508 | 206; 1,194. 196; 586. 195; 504 | 180; 589. 187; 523. 165; 629 |
| The same before hints, 3a954d70, alternating | 45; 1,056. 41; 421. 35; 442 | 240; 1,290. 222; 624. 216; 546 | 175; 1,196. 185; 533. 163; 634 |

The host took 12% of the CPU time in seed 7411. **With HTTPS the warm p99 is 9 to 15% worse in every seed.** I did not find out which change causes that.
One candidate is that caches no longer fetch small files, in a region whose holders are elsewhere.

## Other round trips

`go test ./internal/server/api -bench FullSize` has 600 servers and 50,000 entries. These sizes are with a list of 101 signatures.

| Answer | Bytes | |
|---|---|---|
| A new client's, for a small file | 12,900 | It fits the first TCP window at an MTU of 1,500 |
| For 3 MiB | 30,300 | It named all 240 caches of the region, and now names the first for each piece |
| A lookup with no cached page | 4,150 | |
| The holder map | 189,000 | 4.6 ms to build and decode, so it is not cached |

A server that was one epoch behind its reader polled three voters and imported that epoch before it answered. The query now names its first missing page, from which such a server answers at once.
I found that by reading the code, and only a test shows the gain.

TLS session resumption was not built: in TLS 1.3 it saves the certificate and no round trip. [HTTP/2](http-version.md) was slower.

## What stands in the way

- A reader needs one miss for each subtree, and fetches one table at a time: 40 for 2 million entries. It keeps 16 MiB, so beyond 6 million entries scattered reads get hints for only a part.
- A file above 1 MiB still takes two round trips.
- A one-shot read takes three or four round trips, and at an MTU of 1,500 four more of slow start for 100 KiB. A socket cannot set its initial window.
- A plain read waits for the mirror's own fetch, and for the client's receive window, which starts at 64 KiB.
