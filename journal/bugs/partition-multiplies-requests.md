# A partition multiplied the requests of reads and repairs

A model traced this from the [failed soak](../soak-after-fixes.md), whose worst minutes were its partitions.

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

## Clients that start in a partition

At second 240 all clients start cold in the partition. The read fixer, a model, reproduced their stall on a shortened soak: 58 servers, 2,000 reads a second, and four sides of a quarter each, so that none can confirm.
With the soak's own sides, of which the largest confirms at that size, there was no stall.

| Cause | Fix | Test, seen to fail without it |
|---|---|---|
| A client could not tell a slow poll from a failed one, so it waited out two probes of 1.25 s, and one more before it discovered servers | A server sends `Mirrormesh-Isolated` once its polls have failed for 3 s. Such answers need one probe, which waits only for silent or refusing servers | `TestNewClientDoesNotWaitForIsolatedServersToRefuse`, which was the expected failure |
| The first holder map asked for a confirmation, and was stored only after a further poll. Until then every read sent a lookup | It comes from a plain query, as in 420af68. The confirmation follows | `TestFirstHolderMapDoesNotWaitForAConfirmation` |
| Reads made an isolated server poll 4 times a second, and a connected one less than once | Its interval grows with the voters, from 17 of them. At 68 it is 1 s | `TestIsolatedServerOfALargeMeshPollsNoMoreThanOnceASecond`, in virtual time. The runs below precede this fix |

`TestProbeWaitsForAMarkedServerThatIsNotIsolated` and `TestServerIsIsolatedOnlyJustAfterPollsThatReachTooFewVoters` cover the cases that must still wait.
Refusing a confirmation at once was rejected, by reading: a `publish` or a miss just after a partition's end would fail where it now succeeds.

One run each, on a machine with a load average of 30 to 75. One server was paused. No read failed outside the kill of all servers.

| | 420af68 | ef5c8d4 | Fixed |
|---|---|---|---|
| Median latency in the first second of new clients, in the partition | 29 ms | 5,175 ms | 1,495 ms |
| Seconds of that round with a median above 100 ms | 0 | 7 | 2 |
| The worst second's median for running clients, as the partition begins | Under 150 ms | 2,951 ms | 2,865 ms |
| Failed reads around the kill of all servers | 8,289 | 15,043 | 10,260 |
| Seconds from their restart to a median under 100 ms | 11 | 13 | 9 |

The last two rows vary with the machine's load: another run of ef5c8d4 had 10,599 and 7. In its logs a non-voter served 2 s after its start, and voters after 5.5 and 6.5 s, since they wait out their downtime.

A profile of the clients in that outage had half of their CPU time in polls: each failed read asked whether its file was retired, and dialed every server again. 420af68 does so too, so this is no regression.
A read now omits that poll while every known server is down (`TestFailedReadDoesNotPollWhileEveryServerIsDown`, seen to fail without it). The clients then took 3.4 cores in the outage, in one run, against 8.4 and 11.4.
They recovered no sooner at this rate, in 7 s, where another run of 420af68 took about 4 s. The voters' wait protects against restored machines, and stays.

**Cost.** One more request in a client's first refresh. For about 2 s after a partition's end, a new client that reaches only servers which have not yet noticed it gets a marked answer, where it could have waited for a confirmation.
With 68 voters, a server marks its answers for up to 0.8 s longer after a partition, unless a request asks for a confirmation.

**Limits.** The waits that remain are those in which a confirmation may still come: 1.5 s beside a silent server, and 2.75 s before servers know that they are isolated. The full soak was not run with this fix.

## Running clients

When a partition begins in which no side can confirm, a running client's reads stall for about 3 s: `TestKnownIssueRunningClientStallsWhenAPartitionBegins`.
The servers do not know yet that they are isolated, so the client cannot tell a failing poll from a slow one.
A shorter wait was rejected, by reading: beside one cut-off server and slow honest ones, the client would return a replaced version that it now avoids.
