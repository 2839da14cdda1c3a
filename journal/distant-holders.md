# Pieces from another region

A model did this work, and the tests. Figures are warm p99 in ms.

**Problem.** About 2% of reads find both holders of their region offline or cheating, and large cold files overflow to other regions. So the p99 is about the median of such reads.
On 150 separate machines, that last request was the largest part of the slowest 1% from 256 KiB to 16 MiB, at 170 to 330 ms. It takes one round trip to connect, one for the header and one of slow start.

The same traces give the round trips from the header to the last byte, on a new connection to another region at an MTU of 60,000. These are medians.

| KiB | Up to 448 | 448 to 512 | 512 to 700 | 1,024 |
|---|---|---|---|---|
| Round trips | 0.00 to 0.07 | 0.67 to 0.91 | 0.98 to 1.06 | 1.29 |
| Requests | 212 | 32 | 147 | 2,960 |

**Decision.** Such a request is [split between new connections](../docs/design/reads.md#choice), whose first windows together hold the piece. The parts are one response to the scheduler, so no rule for late or wrong bytes changed.

## Options

The simulator as in [suspects](suspects.md#options), with them; means of two seeds.

| Option | p99 | Bytes sent | Kept |
|---|---|---|---|
| No split | 424 | 1.052 | |
| Halves | 404 | 1.052 | No: commit 092b087a has them |
| Up to 4 parts, each of which counts as a read at the server | 387 | 1.060 | No: one read then started a cache |
| Only the first part counts | 383 | 1.050 | Yes |
| Only beside fewer than 4 requests to that server; fewer than 32 | 387 to 389; 382 | | 8, which bounds the connections |
| At an MTU of 1,500, without and with a split | 666; 650 | 1.124; 1.120 | One seed gained 6%, and the other lost 3% |

**Wrong guesses.** [An earlier trial](read-tail.md#options) rejected halves for a gain of 4%. Its simulator let a window leave evenly over a round trip, while a real one is a step.
And I took 10 segments for 585 KiB until I measured them: the header and the ends of the server's writes use up three, so halves still needed the second round trip.

## Both changes

| | Before | Suspects and split pieces |
|---|---|---|
| Simulated, 600 servers, 30 s, two new seeds | 433, 435 | 365, 366 |
| Its bytes sent | 1.040, 1.039 | 1.042, 1.043 |
| Simulated, 300 servers, the 10 s after losing the fastest tenth | 1,084 | 844; with an oracle 724 |

Real processes: `MTU=60000 benchmarks/wide-area-namespaces.sh --duration 30s --event lose-fastest --event-start 20s`, seeds 10411 to 10413, the commits alternating on one machine with 32 vCPUs. The changes were not timed apart there.

| 60 servers | 96b3c895 | 7a838f77 |
|---|---|---|
| The first 10 s | 335, 330, 288 | 291, 295, 277 |
| The next 10 s | 241, 226, 223 | 233, 228, 221 |
| The 10 s after the loss | 554, 769, 745 | 515, 684, 701 |
| One-shot, all 30 s | 746, 1,284, 1,026 | 722, 1,251, 733 |
| Plain, all 30 s | 474, 645, 610 | 505, 631, 644 |
| Bytes sent, all 30 s | 1.051, 1.127, 1.068 | 1.053, 1.084, 1.073 |
| Failed reads, all after the loss | 0, 7, 0 | 0, 7, 0 |

Among 60 servers a reader soon knows every server and has its connections, so the steady p99 does not change. Whether the 7 failed reads had a usable holder was not checked.

## What stands in the way

- **Losing the fastest tenth** still gives 2.2 to 3.2 times the steady p99. In the simulator, the median fast link of a region is then 90 to 98% busy, and a sixth of the bytes come from other regions. The oracle misses the factor of 2 as well.
- **Cache fills are not split,** since a cache stores one proof for the whole piece. They are a fifth of the remaining slow reads.
- **Plain reads** had a median of 145 on separate machines: 72 up to 32 KiB, 100 up to 128 KiB and 157 up to 512 KiB. The client's receive window starts at 64 KiB, so the median file needs five round trips, or 100 ms, from a mirror that has it.
  The mirror's own fetch adds one or two. The target of 100 is thus the limit for a cache that never misses.
