# The admission window

A model did this work, and the tests. Times are in ms, and three values are three seeds.

**Problem.** On [400 separate servers](where-the-time-goes.md), a few readers on starved hosts set the p99. Their clients waited 3 to 12 s in their own window while a request took 0.2 s.
A run on 150 servers showed the same. Its worst machine had a median of 100 to a header and 150 for a body of 1 MiB. It completed 82 to 142 MB/s under load, and 167 while it drained, so it had capacity to spare.

- The window [shrank with the delay](congested-reader.md), to about 2 MiB in flight. That carries 8 MB/s at 0.25 s, and each client needed 17.
- A large read yielded for at most 10 s. In an older backlog, small reads waited as long as large ones.
- A small request counted 16 KiB, so 96 filled the smallest window. A client with 800 reads a second of 3 KB from late servers never caught up.

## Reproduction

`BenchmarkSlowMachine` simulates nine clients on one machine. The first attempt added 50 to 250 from the start, and showed no backlog: the clients took that delay for their round trips.
It takes an occasional interval without delay, as real stalls have. In namespaces, `--slow-stall`, `--slow-mbit` and `--slow-buffer` impair one region's readers.

## Options

All new rows have the same order of reads, and the separate count of small ones. They ran before the checks below, with at most 0.5 s of the measured link instead of 2. *Delayed* has that delay, and a link of 115% of the demand. *Deep* and *shallow* have 90%, with an unlimited buffer and one of 25.
Each cell is the p99 of all reads, and the worst seed's p99 of those up to 256 KiB.

| Window while congested | Delayed | Deep | Shallow |
|---|---|---|---|
| Before | 1,587, 5,201, 11,798; 11,310 | 1,855, 8,517, 10,025; 8,598 | 3,378, 6,901, 8,625; 5,339 |
| 8 MiB, shrinking with a delay above 40, or the bytes of 50 | 1,551, 1,935, 2,379; 1,353 | 1,582, 4,064, 4,943; 1,405 | 3,253, 5,074, 7,013; 3,539 |
| 4 MiB, or the bytes of 300 | 1,554, 1,862, 2,222; 1,447 | 1,774, 4,194, 5,091; 1,741 | 3,010, 5,577, 6,233; 2,584 |
| 4 MiB, or the bytes of 500 | 1,441, 1,902, 2,166; 1,354 | 2,150, 4,525, 5,668; 1,413 | 3,618, 6,455, 7,782; 3,539 |
| The same, without the detection of late bodies | 1,387, 1,787, 2,074; 1,355 | 2,549, 6,218, 9,238; 1,078 | 5,606, 11,215, 14,030; 8,881 |
| 8 MiB, or the bytes of 500 (96b3c895) | 1,437, 1,852, 2,155; 1,465 | 1,911, 4,128, 5,458; 1,486 | 3,592, 6,097, 7,976; 3,720 |
| No reduction | 1,415, 1,866, 2,338; 2,010 | 2,157, 4,869, 7,043; 1,844 | 5,587, 10,138, 11,677; 8,392 |

- **Most of the simulated gain is in the second row,** so it comes from the order, from counting small reads apart, and from counting bytes without weights. Those three were not separated.
- **The largest bounded window was chosen first,** from the real traces, not from this table. At 0.3 s a request, 4 MiB carry 14 MB/s, and the bytes of 300 do not grow.
- **The detection of late bodies stays,** although the plan was to delete it. Without it, a third of the bytes came from other regions. It no longer has a window of its own.
- **Scaling the whole window of large reads** by 80 or 150 over the delay moved no p99 of these three cases by more than 11%. Commit 87028eb9 has it and the second row behind switches.
- **A window that grows while goodput does** was not built. One of nine clients on a full link gains 8/9 of any increase, at the others' cost, so that signal cannot tell a full link from a delay.
- **The request limit for slow links stays.** One slow server and a slow link differ in nothing that the window measures, and a window that shrank for both would [block other reads](bugs/slow-mirror-blocks-gateway.md).

With the link at half of the demand, the p99 of small reads fell from 33 to 40 s to 0.8 to 1.8 s. The simulated reference load on 60 servers stayed within 4% in six cases, except for one seed of one-shot readers, which gained 8%.

## Real processes

20 servers in namespaces on 32 vCPUs, MTU 60,000, 25 s, e05bd928 and 96b3c895 alternating. The three cases shared the host. The reader machines of `eu` each need about 1,200 Mbit/s. No read failed.

| Their link | | `eu` p50 | `eu` p99 | p99 up to 256 KiB, all regions |
|---|---|---|---|---|
| 1,600 Mbit/s, stalls of up to 200 | Before | 274, 266, 269 | 1,702, 1,783, 1,522 | 745, 975, 743 |
| | After | 287, 262, 265 | **1,971**, 1,545, 1,437 | **1,002**, 658, 673 |
| 1,100, a buffer of 3 s | Before | 306, 327, 289 | 3,511, 6,506, 4,929 | 1,128, 4,541, 1,804 |
| | After | **423, 564, 524** | 2,997, 3,319, 3,320 | 785, 949, 937 |
| 1,100, a buffer of 25 | Before | 825, 795, 920 | 8,268, 7,573, 8,680 | 4,546, 5,114, 5,501 |
| | After | 574, 494, 501 | 8,142, **7,939, 9,125** | 3,453, 2,702, 3,069 |

The emulated stalls did not reproduce the backlog of the separate machines: the old window was at most 35% of the slow reads' time.

## Separate machines disproved the premise

150 servers with 40 reader machines, b01715cf and a commit with that window alternating. The warm p99 was 1,481, 2,988 and 2,405 before, and 2,138, 2,602 and 1,441 after. Small reads gained, but 15 reads failed, against 1.

I had taken the starved machines for delayed ones with capacity to spare. **They were full.** The worst mostly completed 80 to 135 MB/s of 150 with either window.
The larger one only made a body of 1 MiB take 400 instead of 170, and about twice as many bytes came from other regions. Two faults of the design showed:

- **The order starved the largest reads.** It was that of an equally shared link, with no bound in time. All 15 failures were reads of 14 MB or more, after 28 s.
- **One timely header ended the congestion,** and the window then rose to 2 s of the peak rate. By the code, that admits the whole backlog with no protection. The traces have no record of that state.

Commit a78cebfb gives small and large reads separate lanes, and lets a read yield once, for at most 8 s. The reader stays congested while it has a backlog, the window is 4 MiB or the bytes of 400, and checks back off.
These were simulated only together:

| Simulated, three seeds | | p99 | p99 up to 256 KiB | Reads above 28 s | From other regions |
|---|---|---|---|---|---|
| Delayed, at 80% of the demand | 96b3c895's rules | 6,763, 13,951, 14,137 | 1,805, 3,028, 2,758 | 27 | 23% |
| | a78cebfb | 9,190, 12,631, 14,511 | 1,278, 1,525, 1,843 | 1 | 15% |
| Deep | 96b3c895's rules | 2,080, 3,726, 5,424 | 683, 651, 770 | 2 | 8% |
| | a78cebfb | 2,073, 5,776, 7,289 | 620, 783, 672 | 0 | 6% |
| Delayed | 96b3c895's rules | 1,281, 1,588, 1,834 | 955, 1,232, 1,268 | 0 | 13% |
| | a78cebfb | 1,339, 1,981, 1,939 | 849, 1,170, 1,023 | 0 | 9% |
| Deep, at half of the demand | 96b3c895's rules | 37,039, 44,502, 41,417 | 724, 1,047, 1,225 | 424 | 10% |
| | a78cebfb | 33,792, 37,022, 38,202 | 793, 830, 1,285 | **1,055** | 6% |

## Slow holders

A congested reader lowers no rate and sends no hedge, so [four slow holders kept it](congested-reader.md#slow-holders-look-the-same). An occasional job now avoids the servers that were late.

| After such a check is on time | Result |
|---|---|
| The reader is not congested, and every job avoids those servers, until one is late | After a short overload, reads left the region for 10 s: 20% of the bytes against 9%, on a shallow link at 115% |
| The responses that are late at that moment are their servers' fault | On a full link, chance convicted near servers: 27% from other regions against 16% |
| **Only those that are late by twice the check's whole time** | 19% there. The median beside 1 to 20 slow holders is 124, that of the distant one, in all 42 cases of the test. Seven at 300 KB/s gave 24 s before |

A check also avoids the late servers' region, or it tries one more slow neighbor each time. The fixture used to answer probes at once. That gave the distant holder a round trip of 1 µs, so it was marked down.

## The gateway at 1 Mbit/s

[That regression](independent-test-of-reads.md#small-links-and-limits) was the read-ahead. It is credited when a read begins, so eight concurrent reads prefetched 56 further files before a byte had arrived.
A stream now stays within 2 s of the rate during the last fetch. Limiting it only after a slow fetch left that first burst, and gave 21 to 33 s in the test, against a constant 21.

| 40 files of 65 KB, eight at once, behind `tbf`; four runs, in s | |
|---|---|
| 242c180e | 24.1, 25.0, 25.3, 26.4 |
| Before | 24.9, 31.0, 38.1, 39.0 |
| Before, with `--cache 0` | 24.1, 24.4, 25.2, 30.7 |
| After | 25.6, 26.8, 27.4, 28.2; beside 24.9, 25.7, 26.4, 26.7 for 242c180e |

## What stands in the way

- **A full link has a standing queue of about 0.4 s,** which every small read passes. That is the price of not mistaking a delay for it.
- **A full link with a short buffer still loses packets:** 8.8 to 11.7% of all in the emulation, against 7.5 to 9.5% before. The slowest reads wait for retransmission timeouts.
- **Small reads that fill a link leave a large one only its connections' share.** A reviewer, also a model, ran 64 loops of 65 KB reads beside one of 60 MiB at 50 Mbit/s, once each.
  The large one took 49.8 s at b01715cf, and had not ended after 98 s now. The small ones' p99 fell from 3.7 to 1.2 s.
- **A starved machine lacks CPU time.** No window makes it carry its demand. The peer needs half of the user time and wastes no bytes, and its starved readers keep up.
