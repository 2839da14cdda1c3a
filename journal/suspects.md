# Sharing failures between readers

A model did this work, and the tests. Figures are warm p99 in ms.

**Problem.** Among 600 servers a reader rarely meets one twice, so each of 1,280 readers paid for each offline or cheating server by itself. Audits need 30 to 60 s to unlist one.
In traces of 150 separate machines, about two thirds of a sample of 22 reads that took over 500 ms and were below 5 MB had asked a paused or cheating server, often a distant one.

**Decision.** Servers already run the scheduler for their cache fills, about once a second each. [Every response names the servers that failed those](../docs/design/reads.md#suspects), and a reader hears 30 responses a second.
So nobody probes and nothing is gossiped. A request to such a *suspect* is not withheld but hedged at once, which makes a false report cost one request.

## Options

The simulator, with 300 servers and 12 s from empty caches, half as many stalls as the case `stalls` and 0.3 of its losses. Seconds 6 to 12 count five times, as in a longer run. Equal variants differ by about 1%.

| Option, alone; one seed | p99 | One-shot | Bytes sent | Kept |
|---|---|---|---|---|
| None | 448 | 619 | 1.051 | |
| Oracle: readers know every fault | 410 | 467 | 1.052 | The limit |
| Suspects are avoided | 421 | 488 | 1.051 | No: nothing would correct a false report |
| Suspects are hedged at once | 417 | 569 | 1.052 | Yes |
| And one late header makes a suspect | 433 | 598 | 1.076 | No: stalls cause that. A failed probe must confirm it |
| And servers repeat what readers report | 423 | 568 | 1.056 | No: no gain, and anyone could report |
| And only while the budget is not negative | 428 | | | No: a reader's credit counts too |

The first version let one lying server name every other, and so attract all lookups of a reader. A piece from a suspect now silences its reporter for a minute. That costs nothing: 383 before and 382 after, against 410 without suspects, in two seeds with [split pieces](distant-holders.md).
Relays needed [a further bound](independent-test-of-the-window-and-suspects.md#bugs). [That entry on split pieces](distant-holders.md#both-changes) has both changes on 600 simulated servers and on real processes.

In one later run on 150 separate machines, the slow reads had 593 pairs of simultaneous requests for one piece, against 6 before. In 93% of them, one server had a fault.

## Other attempts

None was kept. Each was a few lines in the simulator or the scheduler, and its code was not committed. The first nine rows have the full stalls and one seed; the others have two seeds, suspects and split pieces.

| Option, alone | Before | After |
|---|---|---|
| Pieces from a holder do not yield at the server by their read's size | 588 | 599 |
| Pieces of popular files yield for a further second | 588 | 565; with both changes 380 to 375 |
| Distant readers go first at the server; old reads go first | 588 | 601; 672 |
| Cache fills go first | 588 | 581 |
| A cache fills from the caches that rank before it | 588 | 576; with both changes 380 to 378 |
| A reader adds 300 ms to a server whose body was missing | 588 | 584 |
| Readers of popular files weigh the delay of others three times | 588 | 595 |
| Twice as many caches | 588 | 585, with 1.2% more bytes |
| A cache after 3 reads instead of 8 | 588 | 570, with 0.8% more bytes |
| A failover to a distant holder asks two; a first request of up to 512 KiB too | 383 | 382; 380 |
| A missing body is hedged like a missing header | 383 | 381 |
| Moving at 1.1 times; a cache's fetch counts once | 383 | 385; 385, with 5% more bytes |
| No probe of a fallback | 387 | 392 |
| No early connections to caches | 380 | 381, and a p50 of 49 instead of 47 |

**Wrong guess:** that servers should serve late reads first, as deadline scheduling would. At the start, the late reads are the popular large ones, which then delay all others.
The early connections could be deleted by these figures. They stay because separate machines delay the first packet to a new peer, which the simulator does not model.

## What stands in the way

- A new reader learns suspects only from its first responses, and servers know none in their first seconds. The oracle is still 5% better.
- After the loss of the fastest tenth, one-shot readers have a p99 of over a second. Their budget pays for one hedge, and they meet several paused holders.
