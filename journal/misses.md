# Misses

**Problem.** A 404 cost 45 times a hit on loopback. With real distances and two saves a second it was worse: each of two polls waited for the epoch in progress.

| Option | Result |
|---|---|
| One poll of the nearest third, ignoring proposals for other paths | Not enough. From Asia and Oceania a third of the voters is 160 to 180 ms away, and a hit takes 21 ms. No scheme that asks after the request can be faster |
| A poll stays valid for a time, which the publisher waits out | Not built. Every publish pays, older publishers do not wait, and a file would be visible on one server and absent on another |
| Voters delay the commit that would contradict their answer | Chosen: misses.md (since replaced by [freshness certificates](freshness-certificates.md)). It needs no new format, overlaps the prepare phase, and costs nothing without misses |

A grant lists the last 8 epochs too. Otherwise a server would have to fetch each new epoch before it could use the lease, which takes about as long as the lease lasts.
The client still asks three operators, so that one liar cannot hide a file. A lookup under `/v1/` at an isolated server now gets 503, as a plain read already did.

**Measured** with `mirrormesh-testnet wide-area run --misses 1`: 60 servers of 15 operators, two saves a second, 20 s, one run each. The machine's load average was 140 to 270 on 32 cores, which
inflates every figure.

| p50; p99 in ms | Library, warm | One-shot | Plain HTTP | Save, p50 |
|---|---|---|---|---|
| Polls, 400 misses a second | 2,249; 5,877 | 1,732; 4,217 | 1,567; 4,119 | 1,370 |
| Leases, 400 misses a second | 243; 2,607 | 297; 2,464 | 89; 2,263 | 1,757 |
| The same, at a load average of about 50 | 46; 758 | 88; 608 | 43; 1,135 | 1,216 |
| Leases, 100 misses a second | 77; 865 | 97; 983 | 45; 1,495 | 1,151 |
| Hits of up to 256 KiB, at 100 reads a second | 65; 208 | 77; 250 | 70; 238 | 730 |

The median is within twice that of a hit, and the p99 is not: each server polls for its first four misses. Library readers in Oceania had medians of 315 to 606 ms,
against 44 for plain ones, probably because its four servers do not include three operators.

**The test.** My first two versions of `TestSavedFileIsReadableEverywhereDuringARunOfMisses` passed with the commit delay removed. They had no server that lags.
With one whose disk is full, that mutation gives a wrong 404 for 8 of 13 saves.
