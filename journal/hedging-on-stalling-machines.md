# Hedging among 600 servers that stall

A model did this work, and the tests. Figures are warm p99 in ms, from the simulator unless they say otherwise.

**Problem.** 60 separate machines gave 833 where namespaces gave about 400. Traces of every request showed why. Of the 2.6% of reads above 500 ms:

| Share of all reads | Cause |
|---|---|
| 0.89% | The reader's machine delayed all its responses. See [the congested reader](congested-reader.md) |
| 0.71% | One connection was slow, near or far, typically at 1 to 2 MB/s. In 58% of the comparable cases another to the same server was three times as fast meanwhile |
| 0.35% | A reported queue |
| 0.29% | A server that stalled |
| 0.19%, 0.12%, 0.03% | A cache's fetch; an offline or cheating server; the reader's window |

Slow connections were left only after 450 to 1,100 ms. Their deadline allowed the slow start of a 14 KB window, which grew with each byte, and readers had spent their budget of 1/32.
That packet loss slows them is inferred from the retransmission counts of one server.

The simulator got relayed lookups, streaming fills, and the case `stalls`: machines that pause for 15% of the time, and slow connections. Its times to a header are about half of the real ones at the 99th percentile.

## Options

Means of two or three seeds, from empty caches, for 15 to 20 s with `stalls`. The base differs between rows, since options accumulated. Equal variants differ by about 1%.

| Option, alone | Servers | Before | After | Kept |
|---|---|---|---|---|
| An unlimited budget | 152 | 612 | 565 | As an overdraft that grows with a job's age: 522 against 516, with fewer bytes |
| The deadline uses the connection's segment size | 152 | 565 | 554 | Yes |
| A probe keeps the best distant holder connected | 152 | 554 | 523 | Yes. On 400 machines it sent 0.22 probes for each read, so it is now limited to one a second. That and two other changes took 508 to 522 |
| The same for the second holder of the region | 152 | 523 | 523 | No |
| A hedge on schedule is not judged by its first bytes | 300 | 567 | 554 | Yes |
| Six selective requests instead of three; after losing the fastest tenth | 300 | 666 | 656 | Yes |
| A reported wait counts twice | 600, 8 s | 764 | 744 | Yes |
| A cache's fetch counts twice | 600, 8 s | 744 | 702 | Yes. Fills fall from 8.9 to 2.9% of the bytes |
| No such fetch at all; at an MTU of 1,500, seconds 10 to 15 | 300 | 404 | 517 | No |
| A second connection to the same server | 300 | 569 | 545 | Yes |
| A pause in a body is hedged like a missing body | 152 | 525 | 517 | No: 0.7% more bytes |
| A long reported wait is compared at once | 300 | 550 | 539 | No: 1.4% more bytes, and worse after a loss |
| No charge for a hedge that was never sent | 300 | 554 | 550 | No: it fails `TestHedgesStayWithinTheBudget` |
| A new piece spreads by its rate since its first read, without `stalls` | 600, 6 s | 543 | 562 | No |
| Cache fills go first at their holder | 600, 6 s | 827 | 828 | No: the direct readers wait instead |
| No yielding by a read's size, without `stalls` | 300 | 330 | 330 | No |
| A window twice as large; half as large | 152 | 522 | 522; 572 | No |
| Oracle: readers know every offline server and cheat | 300 | 545 | 511 | Not built |

Commit fb089b28 has the four rows from "A pause" behind switches. The other rejected rows were changes of one or two lines, which were not kept.

## What stands in the way

On 300 servers, the limit of a 24 MiB read is 220 ms.

| Case | p99 |
|---|---|
| No faults and no stalls | 223 |
| Faults | 352 |
| Stalls | 410 |
| Both | 545 |
| Both, at half the rate | 477 |

- **`oc` is full.** Its readers need 86% of its live links. On 600 servers with stalls its p99 was 1,077, against 448 to 632 elsewhere, and it had a third of the slow reads.
- **The first 2 s** have a quarter to a half of the slow reads of a run of 20 s. A popular file starts with one or two holders in a region, and no faster spreading gained anything.
- **Losing the fastest tenth** leaves the other links 89 to 92% busy. The next 10 s had 960 against a steady 305 on 600 servers, so the target of twice is missed.
  Knowing the lost servers at once gained only 12%. The remedy is capacity. The failed reads that I traced had no usable holder.
- **Losing `asia`** gave 1,072 in the next 10 s on 300 servers, before these changes. Its readers then need round trips of 120 to 200 ms.
- **150 disk operations a second** gave 896 on 60 servers and 710 on 600, over 25 s, against a target of 800. The first 10 s had 1,075 and 954.
