# A reader whose own machine is the bottleneck

A model did this work, and the tests. Pairs are p50; p99 of warm reads, in ms.

**Problem.** On 400 servers, reads took 69; 13,414 and 2,560 failed, where the peer had 152; 1,285. Nearly all were on a few reader machines, each with nine clients, whose hosts took 40 to 64% of their CPU time.
On the three worst, 54 to 60% of the slow reads came from other regions.

A client knew only its own bytes. It took the queue before the shared link for slow servers, so:

- The round trips of near servers grew, and distant ones seemed better.
- A request's share of the window falls with its round trip, so it admitted more.
- Silent servers counted as down, and their reads were sent again.

## Reproduction

20 servers in namespaces, on a shared host. For 20 s, each reader machine of `eu` got a link of 700 Mbit/s with a cost of 4,000 bytes for each packet, against a demand of about 110% of that.
The patch of the emulation was not kept. Each row is one run. "Goodput" is that of both machines, in MB/s, of at most about 160.

| Buffer | Version | Queue | Goodput | From other regions | All reads on time | p99 |
|---|---|---|---|---|---|---|
| 3 s | Before | Up to 2.2 s | 141 | Up to 38% | 76% | 5,493 |
| 3 s | The shared delay | 0.2 to 0.5 s | 146 | Up to 6% | 90% | 4,962 |
| 3 s | And large reads yield 16 times as long (98350e3c) | 0.2 s | 143 | Up to 4% | 94% | 2,642 |
| 25 ms | 98350e3c | 14% of the packets lost | 81 | Up to 52% | 80% | 11,000 |
| 25 ms | The last three bodies were late | 12% | 96 | Up to 36% | 79% | 8,673 |
| 25 ms | Half of the recent bodies were late | 7% | 130 | Up to 13% | 82% | 6,052 |
| 25 ms | A third of them were late (0e6603bd) | 5% | 136 | Up to 6% | 87% | 4,186 |

The link stayed at least 95% busy in every row. With a deep buffer the gain is only in the order of the reads: goodput had not fallen here, as it did on the separate machines.
[The design](../docs/design/reads.md#a-congested-reader) has the rules.

## Choices

- **The least excess of three servers,** not a mean. One timely header disproves a queue at the reader, so slow or lying servers cannot shrink the window alone.
- **A floor of 1.5 MiB.** [An earlier rule for bulk reads](bulk-downloads.md#how-many-requests) collapsed, because delay from other causes lowered the rate and so the window. With a floor, and a twentieth of the
  last second's bytes, that cannot go on. Machines that stalled heavily before a fast link gave 79; 774, against 76; 822 before.
- **Relays stay on below 400 ms,** since they save a small read one passage of the queue.

The simulated reference load did not change by more than 1% with the longer yield or the rule for late bodies.

## Slow holders look the same

A congested reader lowers no rate and sends no hedge, so it never tests its conclusion at another holder. In 0e6603bd, two slow holders that took turns kept it congested indefinitely.
Each server now counts once, until its body is on time or 8 others have been late. It then takes four servers to reach a third.

The table has the median of 10 reads a second of 1 MiB, in the scheduler's test fixture, over 60 s. Each near holder sends a response at 1 MB/s, and a distant one needs 124 ms.

| Slow holders | 242c180e | 0e6603bd | Each server counts once |
|---|---|---|---|
| 2 or 3 | 124 ms | Up to 21 s, and growing | 124 ms |
| 4 | 124 ms | Not run | Up to 3.9 s |
| 7 | 124 ms | Not run | 5.7 to 7.1 s |
| 7, at 300 KB/s | 22 s | Not run | 24 s |

That costs a part of the gain above. With the 25 ms buffer, in one run each on a busy host, the goodput was 124 MB/s against 137, 83% of the reads were on time against 87%, and the p99 was 5,226 against 3,780.

Three cases remain:

- Four or more slow holders, as in the table. The last row is older than these rules: the reader lowers the capacity of its link when several servers are slow together.
- Holders that also delay their headers by 50 ms. Three at 300 KB/s kept 256 KiB reads at 942 ms instead of 98, for the minute that a shared delay lasts. Four at 20 KB/s gave a median of 22 s, against 98 ms at 242c180e.
- Cheats that alternate timely and late bodies count each time. That was not run.

No count of servers can tell these from a full link. An occasional request to a holder that has not been late could. [It was built later](admission-window.md#slow-holders).

## Limits

- At 220% of the link for 20 s, the queue was 1 s, small reads waited up to 13 s too, and 4 of 14,233 reads failed. Up to 19% of the bytes came from other regions, probably since those clients never saw an idle link.
- A machine that cannot carry its demand still misses every latency target. With 1% of the readers, it alone sets the p99.
- One-shot and plain readers have no history, and gain only from the shorter queue.
