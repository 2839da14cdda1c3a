# The slowest 1% of reads

A model did this work, and the tests. Pairs are p50; p99 in ms.

**Problem.** On 60 servers in namespaces, warm reads took 33 to 36; 296 to 331 against 30; 300. With 150 disk operations a second the p99 was 2,669 against 800.
Nothing said where the slow reads spent their time. The report now [splits their latency](../docs/development/wide-area.md#the-report) along the piece that arrived last.

## Causes

Of the slowest 1.5% in one run of 20 s on 28 servers, by the largest part of each. Half of them began in the first 5 s.

| Share | Cause |
|---|---|
| 32% | A file of 256 KiB to 16 MiB from another region, nearly always on a new connection: 90 ms of set-up, 90 to the header and 110 of slow start. The region's one fast holder was offline |
| 26% | A file above 16 MiB, waiting in the reader's own window of 4 MiB |
| 16% | Such a file, in the queue of a server of the region. Waits of 110 ms were reported for pieces that took 600 |
| 12% | Such a file, with a piece from another region |

The trace also showed a bug. A first answer that waited 140 ms for a certificate became the round trip of the reader's own region, so a new reader in `eu` fetched from `asia`.

**Wrong guess:** that cold clients lose their time finding the dead servers. An oracle that hid those took the simulated p99 from 363 to 357, and to 338 if it also hid the cheats. Among 600 servers it gains more, and servers [now pass that on](suspects.md).

## Options

The simulator first got a TCP window for each connection, and eight readers on each link. It then shows the same causes. Each figure is the mean warm p99 of 6 seeds on 60 servers.
Seeds differ from 250 to 530, and equal variants by about 2%. The base differs between rows, since the options accumulated. The code of the rejected ones was on a branch that was not kept, and is lost.

| Option, alone | Before | After | Kept |
|---|---|---|---|
| A window of 8 MiB; of 16 MiB | 384 | 361; 377 | 8 MiB, once the link is known to be fast. As a constant, with earlier moves, it wasted 23% at 1 Mbit/s |
| A cache's connection to a remote holder is assumed to be open | 357 | 341 | Yes. It sends 2% more bytes. Among 600 servers that assumption will mostly be false, and only the cache hits remain |
| The wait of a large read includes the reads that will overtake it | 382 | 364 | Yes. That figure is for a fixed share of the utilization, which wasted 7% in a burst of large reads. The measured rate of small reads replaced it |
| `wait` is half of the alternative's time | 382 | 369 | Yes |
| Slow start overlaps with the transfer | 382 | 370 | Yes |
| Other jobs avoid a server whose header is overdue; the 10 s after losing the fastest tenth | 1,141 | 1,017 | Yes |
| Remote pieces in halves; in quarters, each on its own connection | 363 | 347; 351 | No: a mechanism and more handshakes for 4%, and nothing at an MTU of 1,500. A window three times as large had promised 323 |
| A hedge budget that starts at 4 MiB; one-shot p99 | 965 | 780 | No: a slow link could waste as much |
| Moving at 1.1 times instead of 1.5 | 382 | 374 | No: at 1.2 a burst drained in 1.22 times the links' time, above the test's 1.2 |
| Spreading after two reads in 2 s; at least three caches | 382 | 372; 376 | No: 0.7 and 2% more bytes |
| No yielding by a read's size; the order of arrival | 384 | 381; 392 | No |
| The delay of other readers at weight 0; 1.5 | 384 | 392; 401 | No |

The kept ones together: 419 to 362, and 641 to 572 at an MTU of 1,500. The handshake as a lookup's first round trip has only its test.

Plain readers are not simulated. On 28 servers of a loaded machine, one run each, the median of their reads above 4 MiB fell from 585 to 387 when a response ranked as one piece,
and to 365 with 6 MiB of fetches ahead. Other options changed in those runs too. It is now 4 MiB, and the same figure was 401.

## Real processes

[Another entry](data-set-round-figures.md#the-tail-60-servers-in-namespaces) has the runs on 60 servers. On the 28 servers above, the warm p99 did not improve: 417 before and 411 after, one run each on a loaded machine.
That mesh offers 60% of its links, and `oc` has no fast server.

- **The median** stays above 30. It is about 50 in the first 10 s, while clients lack manifest pages and connections, and 30 to 34 afterwards.
- **The plain median** of 128 is a handshake, a request, usually a fetch, and about three round trips in which the client's own receive window opens. Only more cache hits could lower it.

## Losing the fastest tenth

The target of twice the steady p99 is missed: it is about four times. Half of the fast servers are gone, so about half of the shards lose their only fast holder in a region.
A first read in `asia` or `oc` then needs three round trips of 120 to 280 ms. With an oracle for the lost servers the simulated 10 s are 884, and 830 without cheats, against a steady 265.
So no detection can reach the target. It needs a second fast copy in each region, or larger caches.

Two to eight reads failed in each run, of a few files. By calculation one shard in a thousand has no usable holder then. That these files were among them was not checked.

## Disks

The server [adds its disk's queue](../docs/design/overload.md#the-disk) to the wait that it already reports, and to its refusals. Readers needed no change.
Only bytes outside the page cache get that wait, since the fast links must keep serving the popular files.

| From empty page caches | Before | After |
|---|---|---|
| Simulated: 60 servers, 150 operations a second, three for a first read, 25 s with faults | 131; 3,912 | 61; 1,084 |
| Real: 28 servers on ext4, each limited to 20 reads a second by a cgroup. 400 files, uniform, 140 reads a second for 10 s, on a loaded machine | 284; 7,249, 435; 8,673, 437; 8,869 | 447; 4,636, 444; 4,390, 518; 4,908 |

The case of 2,669 was on separate machines and was not repeated, so 800 is not shown. The real runs are an overload, in which the median rose and both versions sent 1.4 to 1.5 bytes for each one delivered.
Marking such a response as a fetch, so that it does not lower the server's rate, made no difference: 1,121 against 1,126. Opening the file still precedes the header, and can wait for the disk.

## Bursts, and the collapse over HTTPS

- **A burst** of 125% for 30 s, on 16 servers with CPU to spare, completed 80, 91 and 88% of the links in its three windows, and 77, 89 and 84% before. One run each. Servers pace at 92%.
  The earlier 68 to 81% were on a saturated host, which is the probable cause.
- **HTTPS at an MTU of 1,500,** 28 servers at half the rate, one seed, on a loaded machine: 36; 317 now, 34 to 36; 302 to 374 before, and 116; 1,015 for the peer.
- **Four further runs of that case collapsed,** three of the new commit and one of the old, at load averages above 120. Round trips to single namespaces grew to 3.5 s, where a link's buffer holds at most 84 ms.
  That fits the queue of 16,384 packets before the emulator, whose one reader for each namespace lacked CPU. It is inferred. Servers then refuse reads, since to them the link is full. That is how the run with 37% failures looked.
  Three of four against one of four is too few runs to say whether the larger window makes it likelier. [A later entry](unstable-p99.md) found the two causes.

## Not changed

- The stall of 3 s at the start of a partition had already ended with freshness certificates. `TestRunningClientStallsWhenAPartitionBegins` requires under 1 s.
- "No mirror is known" was also the text for a deadline that passed before the first request. It now says so. The soak's failures on a saturated machine were not reproduced.
