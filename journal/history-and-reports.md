# History and reports

A model did the work and the testing. The design is in [history.md](../docs/design/history.md), and landed in 13be0eab.

## The problem

An owner's trial lost the quorum and put 7,044 files at risk. Afterwards no log, page or command showed it, and nothing said what had been downloaded.

## Whose log?

Only the last option was built. The others were rejected on paper.

| Option | Result |
|---|---|
| The asked server's log alone | One that was down has a gap. One that was cut off has a false outage of everyone else |
| Certify events in epochs | The loss of the quorum is the event that cannot be certified |
| Fill gaps from peers after a return | Stores a liar's events for good, and needs a protocol |
| A majority vote on each event | With most servers down, the few survivors lose it |
| Merge nine logs when asked, and drop what reliable ones contradict | No background traffic. It passed real meshes with 3 of 7 killed, 3 of 7 cut off, and all killed |

A single limit on the log would let 700 flapping Sybils displace every other event, so the servers with the most events lose theirs first.

## What is one download?

| Option | Result |
|---|---|
| Requests, or bytes divided by the size | Pieces, hedges, audits and cache fills count. 7 auditors read from each server every 30 s: 12 million reads a day at 600 servers |
| The client reports each finished read | One more request for each read, and nothing from curl |
| A nonce for each read, joined in the report | The report would move a record for each read |
| The client marks the request that counts | No audit has the mark, so a mirror could refuse exactly the first requests of readers |
| The client marks the others, and auditors retract theirs afterwards | Built |

The right to be counted is taken when a request is written. An attempt that loses the race for a connection never is.

I expected hedged and relayed lookups to lose a visible part of the count. On 20 emulated wide-area servers the report had 3,007 of 3,006 reads, 10,023 of 10,025 with 10% of the servers
offline and 5% cheating, and 30,192 of 30,192. On loopback it had 450,000 of 450,000. The one too many is probably an audit in progress: idle meshes show 0 to 2 for a round trip.
My first test expected an exact count when mirrors refuse. It found 19 of 20 in 11 of 20 runs: a hedge had left before the refusal arrived. That is a limit, as the next section shows.

## Counts that are lost

**A hedge of a lost request.** A silent mirror that has counted and one that has not look the same to the client: two tests differ in nothing else, and expect opposite marks.
So no rule for the mark is exact. These options were weighed on paper.

| Option | Result |
|---|---|
| The winner counts too, or is told afterwards | Most hedged requests are late, not lost, and were counted. The error would be the hedge rate instead of 0.02% |
| An ID for each read, joined in the report | Exact, but the first request does not know that it will be hedged, so every read needs a record |
| Count the hedges apart, as an upper bound | The bound is the hedge rate again. It needs a third mark, which audits must imitate and retract |
| Keep the rule, and state the omission in every form of the report | Chosen. It stays a known issue |

**Part of a day.** A day without a file was the only sign of a loss, so a new disk at noon went unnoticed.

| Option | Result |
|---|---|
| The seconds of counting, for each day | Hours of running unverified would hide as many lost ones |
| An ID of the disk | Misses a restored backup, and counts that a full disk never took |
| A line for each minute, in the file of the counts | Chosen: one append a minute, 17 kB a day. Whatever loses counts loses their minutes |

A gap counts as a loss only if the logs saw the server verified for over 10 minutes of it, since a stopped server stays verified for a while.

## Cost

[The figures](../docs/development/performance.md#history-and-reports) are profiles, since a difference of 1% between two runs is below the noise of a shared machine.
The floor is one map update for each span, an estimated 0.1 µs. With the attribution and the file, a read of a new path cost 0.9 to 1.8 µs before the attribution stopped cleaning paths.
For 1 KiB files that is 1.4 to 1.7% of a server's CPU time, but 2.5 to 3% of the time inside its handlers. A lookup of each path's ancestors in the manifest would cost several page reads, so an index of the descriptions follows the changed pages.

## What stands in the way

- A month in which 1,300 servers each serve 10,000 data sets every day is 3.7 GB of statements. The reporter's link bounds that, not its CPU.
- `report` reads the whole manifest, for the audited bytes and the names of the data sets.
- A server's first start reads its whole manifest once for the index: about 2.5 s for a million entries.
- Anyone can use up a server's budget for `/v1/events` or `/v1/usage`. The result then names that server as missing.
