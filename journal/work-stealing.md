# Work stealing, and forty other variants of the read scheduler

A model did this work, and the tests. Figures are the warm p99 in ms, and *sent* is the bytes that servers send for each one delivered.

**Problem.** On [328 separate servers](where-the-time-goes.md#third-table-commit-daa3de7e) the p99 was 497, against a target of 250. 57% of the slowest reads were files above 4 MiB.

**Decision.** None of them is kept for speed. The best combination, the commit "Let an idle server take the rest of a slow piece", gained 9% in the simulator, and [nothing on real processes](#the-combination-on-real-processes), where it made a loss worse. It was removed.

**Method.** The simulator ran the real scheduler on 300 servers with the case `stalls`, for 15 s from empty caches and new readers. Seconds 10 to 15 count ten times, as in a run of 60 s.
Its first 5 s have 693 and its later ones about 400, where the machines had 860 in the first 10 s and 357 to 400 later. Each row is one run of seed 1, and equal variants differ by about 5.
The commit "Put forty variants of the read scheduler behind switches" has the code. Its caches are plain LRU, and no audit removes an offline server.

## What the tail consists of

3.8% of the reads take over 250, and that share halves with each further 100. So removing a tenth of the slow reads gains 15, and the target needs three quarters of them.

| Removed from the model, alone | p99 | First 5 s |
|---|---|---|
| Nothing | 436 | 693 |
| Every stall and packet loss | 259 | 449 |
| The servers' stalls | 329 | 548 |
| Offline and cheating servers | 343 | 461 |
| Packet loss | 379 | 636 |
| 40% of the load | 385 | 640 |
| Set-up and slow start | 407 | 570 |
| The readers' stalls | 408 | 666 |
| Lookups | 442 | 733 |

A piece has two near holders. When one is offline or stalls, the alternative is a 500 Mbit/s link or another region. 1.1% of the reads are above 16 MiB, and half of those miss 250.

## Options, each alone

| Option | p99 | Sent | In the combination |
|---|---|---|---|
| None | 436 | 1.058 | |
| **An idle server takes the rest of another's piece,** without a budget | 419 | 1.103 | Yes, with a budget and a least gain |
| **A server that has missed one header is asked too, and hedged at once** | 434 | 1.064 | Yes. Beside stealing: 394 to 386 |
| **A distant fallback is probed for every read** | 427 | 1.059 | Five a second. Beside stealing: 404 to 399 |
| **An unlimited budget** | 437 | 1.062 | Timely pieces earn more. Beside stealing, 1/12 instead of 1/32: 419 to 404 |
| **The delay of other readers** hardly counts | 447 | 1.058 | A sixth instead of half. Beside stealing: 404 to 402, and 993 to 956 after a loss, where a silent server also got only one request at a time |
| **A server's first header** only moves its region's round trip | 442 | 1.059 | No, but kept for [delayed readers](bugs/delayed-reader-leaves-its-region.md) |
| Hedges 10 ms after the round trip; bodies late after 30 ms; both, and moving at any gain | 448; 438; 457 | 1.088; 1.142; 1.183 | No |
| One mean deviation instead of four | 438 | 1.063 | No |
| No correction of rates; no congestion rules; no server is down after one late header | 447; 438; 443 | | No |
| Bursts of 32 MiB instead of 8 | 441 | 1.058 | No |
| A cache after 3 reads; after 2 quick reads of a large file | 427; 434 | 1.070; 1.086 | No |
| Oracle: readers know what each cache has | 438 | 1.061 | No |
| Every read above 4 MiB uses the caches; a fetch counts a quarter | 441; 449 | 1.198; 1.152 | No |
| Other regions count 1.6 times | 463 | 1.104 | No |
| Cache fills are split | 439 | 1.058 | No |
| A piece yields by its read's bytes at that server; twice as long | 463; 443 | | No |
| Load reports count stalls and last 30 s | 447 | 1.057 | No |
| Servers refuse at three times the wait | 447 | 1.059 | No |

Beside the first four, which gave about 386 and 1.12 to 1.14, these moved the p99 by less than 10: caches for the later pieces or the second read of a large file, five times faster aging,
a quarter of the yield, earlier refusals, and cancelling the slower request at the thief's header.

**Wrong guesses.**

- That large reads need more near servers. A piece at each of 24 caches meets 24 queues and stalls, and the read waits for the worst. Over 35 s on 152 servers, caches after two reads with the oracle gave 429 against 454, for 3% more bytes. After a loss they cost 6%.
- That hedges came too late. Earlier ones went to servers that were no better, and then hid the later chance of a good one, since a job with a timely request asked nobody.
  In the traces, the hedge that finally won often took 25 ms, at a server that had been idle for 200. Stealing acted on that evidence, and not on lateness.
- That the first version's 386 was free. It sent 1.070 without stalls, asked busy servers again every 50 ms, and raised the p99 after a loss from 1,022 to 1,085.
  The built rule needed a new delivery for each steal and a gain of 100 ms, and did not judge a body by its first bytes. That gave back about 12.
- A budget of 1/12 for all jobs broke the bound of 4% on hedges when every request is late. The further share therefore came from timely pieces only.

## The combination on 600 simulated servers

`go test ./internal/testing/simulation -run '^$' -bench FullSize -benchtime 1x -timeout 0`: 30 s with stalls, and then the loss of the fastest tenth. Three new seeds. *After* also has the two bug fixes
for [delayed readers](bugs/delayed-reader-leaves-its-region.md) and [a large read beside small ones](bugs/large-read-starves-beside-small-ones.md), here and below.

| | Before | After |
|---|---|---|
| The first 30 s | 505, 533, 515 | 464, 486, 467 |
| The first 10 s | 658, 664, 645 | 600, 618, 598 |
| Seconds 20 to 30 | 420, 467, 452 | 384, 425, 406 |
| The 10 s after the loss | 1,119, 1,961, 1,617 | 1,097, 1,955, 1,591 |
| Failed reads | 46, 84, 102 | 43, 79, 102 |
| Sent, before the loss | 1.057, 1.060, 1.058 | 1.076, 1.080, 1.077 |

## The combination on real processes

`MTU=60000 benchmarks/wide-area-namespaces.sh --duration 30s --event lose-fastest --event-start 20s`, seeds 7721 to 7723, the commits alternating on a quiet machine with 32 cores. No answer was wrong.

| 60 servers | 65baa9ef | 78b442c7 |
|---|---|---|
| The 20 s before the loss | 353, 393, 340 | 353, **415**, 334 |
| The 10 s after it | 676, 2,579, 915 | **697, 2,742, 1,880** |
| One-shot, before the loss | 585, 664, 490 | 563, 583, 394 |
| Failed warm reads | 0, 0, 0 | 0, **1**, 0 |
| Bytes received by readers | 1.029, 1.039, 1.028 | **1.066, 1.087, 1.074** |
| Sent | 1.069, 1.083, 1.058 | **1.107, 1.135, 1.104** |

The simulator had predicted little gain without stalls, but only half of those bytes and no harm after a loss. A guess, not tested: it stops a cancelled response after half a round trip, while a real socket has already taken much of the piece.
Where the remaining links are full, 5% more bytes turn a queue into a backlog. The parts of the combination were not timed apart.

On 20 servers of a saturated host, with `--slow-region eu --slow-stall 100ms` and both commits at once, the p99 was 6,937, 3,785 and 5,112 before, and 4,875, 4,315 and 3,156 after. 40% of the packets were late, so that ranks nothing.
A gain on stalling machines is thus neither shown nor ruled out, and the cost is certain. Charge a cancelled response in the simulator as a socket does before trying this again.

## What stands in the way

- **The machines.** With all stalls and losses removed, the unchanged scheduler has 259, and 243 after the first 10 s. No variant removed more than a third of the slow reads that stalls cause.
- **Two near copies.** An [eighth copy](secondary-copies.md) gained 8%, for 14% more disk.
- **The loss of the fastest tenth** leaves links 87% full before any stall. An unlimited budget and no congestion rules each changed its p99 by under 2%, and every variant that sent 4% more bytes made it worse.
- **The loss of a region** sends all its readers over 120 to 200 ms, which a new connection needs two or three times. It gave 1,251, or three times the steady p99, and no variant that was tried lowered it.
