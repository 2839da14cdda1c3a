# A partition multiplied the requests of reads and repairs

The lead developer, a model, traced this from the [failed soak](soak-after-fixes.md), whose worst minutes were its partitions.

| Cause | Fix | Test, seen to fail without it |
|---|---|---|
| Each read that met a marked answer ran its own poll. A poll that nobody confirms asks every server, and each of those calls the voters | Concurrent reads of live files wait for one poll, and share its failure | `TestConcurrentReadsShareAPollThatNoServerConfirms`: 40 polls for 40 reads before |
| A client polled even beside servers with a confirmation | Up to four plain lookups come first | `TestConfirmedReaderDoesNotPollBesideAnIsolatedServer` |
| The scheduler kept choosing servers that mark their responses | They are the last of their tier for 10 s | `TestServerThatMarkedAResponseIsTheLastOfItsTier` |
| Without a confirmation, every read sent a lookup | A marked answer stands for 100 ms. The holder still checks the path | `TestReadsWithoutAConfirmationShareTheirLookups` |
| Repair searched all servers for each file without a source, on every retry. 420af68 did so too, within a limit that [a later fix](false-holder-map-fails-reads.md) loosened | A budget for failed searches | `TestOnlyFailedSearchesForUnclaimedFilesAreLimited` |

A failing client also repeats its poll less often in a large mesh. `TestFailingConfirmationIsRepeatedLessOftenInALargeMesh` fails with a constant interval. It passed when the retry ignored the computed one, and now fails then too.

## Measurements

The soak with 90 servers and 3,000 reads a second, in its first partition, once for each build on a loaded machine. No read failed there.

| Build | Cores of the clients | Status 404 a second |
|---|---|---|
| 420af68 | 2.7 to 3.3 | 17,700 |
| 8c0cff3 | 4.5 to 6.6 | Not measured |
| With the first three fixes | 4.0 to 4.8 | About 25,000 |
| With all five | 3.0 to 4.4 | 8,200 |

The first 6 minutes of the full soak, seed 30109, on an otherwise idle machine with 32 vCPUs, alternately, three times each. No read was wrong.

| Failed reads of 2.4 million | 420af68 | b528376 | c61d724, once, on another machine |
|---|---|---|---|
| Minutes 0 to 2, in the allowed outage | 119,988; 116,078; 90,720 | 546,233; 465,621; 467,879 | 669,987 |
| Minutes 2 to 4, outside it | 0; 0; 0 | 0; 0; 5,306 | 2,873 |
| Minutes 4 to 6 | 0; 0; 53 | 147,416; 37,964; 324,720 | 1,845,886 |

The runs took 9% more CPU time than those of 420af68. **The soak still fails, and that is a regression of the correctness fixes.**

## Cost

- A server that omits the mark, as a liar or an earlier release does, is preferred to an honest one that is cut off.
- A busy client in a large mesh can need 5 s, not 1 s, to find a distant server with a confirmation. Its answers are marked meanwhile.
- While many files lack a source, one whose only holder is neither ranked for its shard nor claims it is found only by a later retry.

## Open

At second 240 all clients start cold in the partition, and each waits about 3 s for a confirmation before its first read. The reads of those seconds then meet a saturated machine.
That cause is inferred from the latencies and the times of the last errors. `TestKnownIssueNewClientStallsBesideSlowlyRefusingServers` shows the wait, not the failed reads.
The longer outage was not traced; the voters' slower start is the likely cause.

A fix is left to try: a server whose last polls have failed could refuse a confirmation at once, and poll less often.
