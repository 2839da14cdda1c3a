# Review of replaced tests, and of the read path

**Problem.** A fault test may be replaced only by one as strict. Between db4feac and c1f4aa3 about 100 test and checker files were changed
or deleted. A model that wrote none of those changes read each diff. The verdicts are model-labelled. A [second review](#second-review) covers later commits.

## Weaker, and restored

| Test | What was lost | With the assertion restored |
|---|---|---|
| download: `PendingConnectionsOfAllDownloadersShareOneLimit` | Any bound on sockets to servers not yet found silent | **Failed**: 2,400 reads opened 2,400 sockets. The bound of 2,048 is back |
| repairer: `LostFilesCostFewSearches` | Its port ran the searches one after another | **Failed**: 200 lost files sent 51,200 requests to 256 servers. A search now reserves its requests after 32 servers |
| repairer: `RetryFindsEveryFileThatOnlyASearchFinds` | No port | Passes, in `schedule` |
| download: `HedgesAreLimitedToOneInTenRequestsAfterABurst` | The port allowed one in seven | Passes |
| download: `CancelledWaiterDoesNotBlockTheQueue`; client: `SlowAnswerOfTheOnlyServerIsNoOutage` | No port | Pass, in `schedule` |
| gateway: `OnlyAFrequentlyReadObjectIsCalledPopular` | Decay, and rare objects beside a popular one | Passes, in `schedule` |
| gateway: `RefusingServerShedsReadersAndPassesAudits/overload` | Failover, HEAD, `Retry-After` of plain reads, the auditor's own request | Passes |
| gateway: `StalledLargeReadsAreBounded…` | The 503 was meant to go, but no bound replaced it | Passes with 100 kB a reader |
| gateway: `ScanDoesNotEvictPopularEntries` | The scan read each file once instead of twice | Passes |
| bandwidth: `RateIsSharedAndABacklogIsRefused` | The duration was rounded to 100 ms instead of 1 ms | Passes. The last grant is at 4.98 s, one grant before the end |
| repairer: `EmergencyCopyIsReported…`; holdings: `ReleaseRetractsFirst…` | That a copy stays while no space is needed | Passes, up to the new lifetime |
| auditor: `OnlyMajorityIsInherited…`, `hasViolationMajority` | A flag had to expire without a fetch; outsourcing counted as a detection of other cheats | Pass |
| localcopy: `DeleteExtraKeepsOnlyThePartialDownload…` | No port | Passes, through `get -r --delete` |
| changeset: `apply_test.go` | Ran only on format 1, which new archives do not use | Passes on both |

## Changed with the specification

| Tests | Change |
|---|---|
| repair: planner and emergency | Emergency repair ends at 5 holders, not 7. The sets of repairers are still exact, and the start and replacement times unchanged. The aim was to copy no more than P4 and safety need |
| repair, holdings, repairer: surplus | No uninterrupted hour before eviction. Seven better-ranked audited holders, retraction first and the check before the unlink remain. **The specification still stated the hour, and deletion only for space** |
| holdings: quota | A file that does not fit leaves the server not full |
| auditor: receipts, churn, store fuzzing | A false receipt lasts until the file is proven. False progress follows the same rule, which is stricter for the cheat. A retired file cannot be proven |
| audit: tracker | One auditor does not choose the cause |
| client, catalog, ledger model, walkthrough, purge; checker: `explainsRead` | A replaced version stays readable. The checker accepts either outcome only if the format at the write is unknown |
| gateway: `If-Range`, `Cache-Control`; wget and rclone | Dates validate a version; the commands are the manual's |
| publish of keys and of purged bytes | More is refused |
| bandwidth and gateway: monthly cap | A reserve for repair and audits |
| gateway: entries in use, idle entries | The cache is on disk, and a stalled reader loses its entry |
| client: pacer, fallback map. download: newest-first queue, outage detection, remembered refusals, exploration, the smaller window of a starved process | The mechanisms are gone. The client's outage, cold-read and fault tests are unchanged |
| background, rawio, gossip in a large quorum | Removed, or one behavior for all sizes |

## As strict or stricter

- Ported to `schedule`: admission, both backlog tests, the exhausted budget, hedge delay, a server that answers other requests, hedges that skip
  silent servers, starvation, the cost of a large hedge, the search limit, silent servers in a search.
- download: reads that wait for a silent mirror, the restarted mirror, slow output, a blocked location, token fuzzing.
- placement: cached rankings equal computed ones after six kinds of change. Rankings are no longer inherited after an exclusion, which costs only time.
- The checker's P1 now covers slow disks and wrong clocks. Its observer also counts outsourcing against honest servers.
- The mesh, promise and soak tests grow from `init`; the last two replace the founder's disk. The number of cheats is unchanged.
- holdings: `AssignmentCancelsARelease` is part of `SurplusThatIsNeededAgain…`. gateway: `LastModifiedIsNeverInTheFuture` has moved.
- The epoch and certificate tests are pinned to format 1 for their golden files. Run once on format 2, only those files differed.
- All other changes are renames, parentheses, fixtures or added cases.

## Faults in the read path

Each had a failing test. No path to wrong bytes or to a reused buffer was found.

| Fault | Before |
|---|---|
| Failed responses each retained a whole piece | 44.7 MB for one piece, from two servers that send one group at a time |
| One false routing answer set the reader's region | Permanently, so that it used no cache |
| A blocked output delayed a request that was already being timed | For as long as the output blocked |
| A job failed before it had probed a holder that was back | In a late stage, or with thousands of known servers |
| Two busy or capped mirrors prevented the lookup of other holders | A reachable read failed |
| The only verified mirror reported a long wait, and then trickled | No other server was asked for that time |
| A broken response beside a blocked output kept its share of the window | 768 KiB for each such read |

A read failed if its only holder broke off one response, as in 3b09a2e. That holder is now asked again last.

**Open.** Read, not reproduced: a server that answers lookups with two
URLs of its own, which report an overload, prevents the search. The read then fails with a time to retry.

## Second review

Another model, which wrote none of these changes, read the diffs of the audit and gossip tests, the promise tests and the cheats
from c1f4aa3 to b7e4272. The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| Audit and gossip tests | As strict: parentheses that keep each condition's meaning, and added tests |
| `RulesHoldInFormat2` expects `stale` for the retirement of a retired version | As strict. Both formats reject the change with one exact code, and format 1 still expects `invalid` |
| Soak: the cache is bounded by `cache.size`, not by the growth of other files | Accepted. The old rule predates a cache on disk, and the other files keep their limits. The cache was at 6 of 256 MiB after 280 s, so the soak may never test that bound, and misses a slow leak in the cache directory |
| Checker: 15 minutes to detect `outsource` | Accepted. It is that kind's specified target, and a new case shows that other kinds keep 10. As for them, the checker adds the deadline for the verdict to spread |
| `omit-file` lies after two epoch intervals without a turn | Stricter for the soak, where the cheat now always lies. **Weaker** for `ACheatingVoterIsExcluded…/omit-file`: if the cheat, one of 5 voters, gets no turn in 12 s of continuous publishing, it passes with no forged proposal. Restored: the wait is now 2 minutes at any acceleration |
| The promise tests need not exercise the overload rule | No older rule is exempt. The rule is new, and CI runs it only on synthetic records |
| Soak: a deletion accounts for no content | Stricter: one ID fewer may remain on disk |

## Third review

A reviewer read a335216 to 82d3858.

| Finding | Result |
|---|---|
| `TestPiecesAreSplitByRate` had wider bounds, to fit the smaller window | Restored |
| The doubling of an unconfirmed estimate had no test | Added |
| A busy server delayed the retry of an interrupted holder | Fixed |
| A stalled anchor write blocked `doctor`, and a failed one was not repeated until the next epoch | Fixed |
| Each interrupted response lets a job ask a server that sent wrong bytes again | Kept. Its copy may be damaged in one group only, and every byte is verified |

## Fourth review

A model that wrote none of these changes read the changed tests and checker rules from 39e945f to 0d59f59, except its own 5d77124.
The verdicts are model-labelled. They come from the diffs; the original failures were not reproduced.

| Change | Was the test wrong? | Verdict |
|---|---|---|
| 1c2d193: a final read after an unacknowledged deletion | Yes. Such a deletion may be certified | As strict. Only "not found" by path is excused, and the bytes are read by epoch. The checker relies on the recorder for that read |
| 2b08d6c: the Python test's cheats sign nothing wrong | Yes. It raced with their correct exclusion | As strict. It still requires `VerificationError`, and one server still signs wrong bytes |
| 5a44b4d: the publish order test's timeout is 10 minutes, not 45 s | Yes. It injects no fault, and asserts only the order | As strict on the order. It no longer fails on a stall of 45 s. It took 10 s on 4 cores with the race detector |
| 48f9521: the repairer's fake source fails a cancelled read | Yes. It delivered a file that the test withheld | As strict |
| e4973c4, 9f4cfce, eaf7132, bba0d1e | Refactoring | No assertion is looser. The library's walkthrough is stricter: it builds as another module |
| 0a57633: `TestBacklogOfColdReadsSendsABoundedNumberOfLookups` | No. The product changed: a lookup's slot is freed after 400 ms | **Weaker.** The limit rose from 256 lookups for 512 reads to 768 for 1,024. The server's delay fell from 500 to 200 ms, below that timeout, so the bound on slow lookups has no test |
| 2e39c83 to 4210e9b: the outsourcing tests | They follow the new design | Stricter: detection in 15 minutes, not 45, and new tests for restarts and partitions. No limit is looser. **Narrower** in one test: the mean ratio of at most 1 is enumerated for one challenge, not two, so it no longer covers how `Score` combines challenges |

## Fifth review

A model that wrote neither commit read 5d77124 and 98bc54b. The verdicts are model-labelled, and come from the diffs.

| Change | Verdict |
|---|---|
| 5d77124: refusals in a burst | The old rule was wrong: it counted the refusals that the design requires above the links' capacity. The new one is identical outside such a burst and the 10 s after it. Inside, timeouts, truncated bodies and final reads are judged as before |
| The same: cause of a refusal | **Too lenient**: a starting holder's `Retry-After` counted as load. Fixed in `download.Error`, in both `RetryAfter` and the text that the recorder matches |
| The same: gaps that remain | The refused share has no bound in the 10 s after a burst. One busy mirror excuses a read whose other mirrors failed otherwise. A library read is also excused by a 429 with at most 60 s to retry |
| 98bc54b: `pacing`, `download`, `choice_test.go`, `lateness_test.go` | As strict: new signatures and added tests |
| 98bc54b: the `schedule` fixture starts connections at the largest window | No assertion changed, but **narrower**: the older tests of choice no longer run with the product's initial window. Two new tests use it |
| 98bc54b: product code | No clear fault. Servers now ignore `bulk=1`, so the large reads of a reader that sends it no longer yield |

Both findings of the fourth review are closed:

| Test | Restored |
|---|---|
| `TestBacklogOfColdReadsSendsABoundedNumberOfLookups` | As in 3a8ba66. It **failed**. A slot's timeout now [depends on a faster read](soak.md), and has its own test |
| `TestNoTestimonyIsExpectedToRaiseTheScore` | Enumerates one challenge and two. For two, offsets with equal coincidences are scored once and weighted. It passes with `Score` unchanged |

## Sixth review

A model that wrote none of these changes read their diffs. The verdicts are model-labelled.

| Change | Verdict | Result |
|---|---|---|
| 23665e6: two tests in `lost_votes_test.go` expect no confirmation after a restart without a quorum | **Weaker**, as the product is | Their earlier expectations are `TestKnownIssueRestartedVoterConfirmsNothingWithoutAQuorum` |
| 5ded993: the offline proposers' links fail at once | **Weaker.** The replaced test assumed only silence | Paused proposers meet its 45 s in `TestPausedProposersOfALargeChangeAreSkipped`. Connected ones do not: `TestKnownIssueThirdSilentProposerDelaysSaves` |
| dfe4783: the peer guard permits 127.0.1.1 | **Weaker**, as the product is. No earlier case changed | `TestKnownIssueMemberDirectsPeerHandshakesToTheHostNameAlias`, and a test of the neighboring addresses |
| 6db527d: I2 ignores a failed audit after a partition, also inside the next | Right for timeouts, **weaker** for other causes | Restored for those: `TestEarlierPartitionExcusesOnlyATimeoutInTheNext` |
| 991be19: in `TestKnownIssueImportHidesALostChangeOfMembers` the voters have imported the history | As strict. The earlier case, with voters that committed each epoch, is fixed and an ordinary test | With such voters it reports the issue as gone, so its set-up is what decides |
| 1ba07d9: the two expected failures of a killed Python `get` also watch the final copy | Stricter, and the earlier assertions became ordinary tests. Neither kills a process, and `expectedFailure` would accept a failed set-up | `open_output` alone showed prefixes of 1 and 2 MiB in both cases, so they fail for the stated reason |
| 27647d2, c628c14: the test of a certificate's expiry uses an audit, not any pooled request | As strict for audits, and **narrower**: ordinary reads may keep an older connection, and no dials are counted. Accepted, since the bug was the verdict | It failed with the reconnection disabled |
| 23665e6, 1134fc7: an emptied sole voter keeps its marker | The old test was wrong: such a founder is promised never to certify. Now stricter, with its authority checked before and after the marker's deletion | It failed with `CheckSoleVote` disabled |

## Seventh review

A model that wrote none of these changes read 3b38925 to 172bd08. The verdicts are model-labelled.

| Change | Verdict | Result |
|---|---|---|
| 0bcf314: `TestFailingConfirmationIsRepeatedLessOftenInALargeMesh` checks when a retry starts | Stricter. The earlier assertion is unchanged. It has a fake clock and starts no goroutine | It passed 50 of 50 runs, and failed with a constant interval in `retryAfterRecentFailure` |
| 7303390: the walkthrough's `install` passes `--backup` to `cp` | As strict. It still ignores the owner and the mode | Under `set -euo pipefail` it copied with and without the flag, kept `.~1~`, and failed for a missing source |
| 3b38925: in a later partition, `mayHaveTimedOut` excuses only timeouts | Stricter for I2, whose count can only start earlier. P6 accepts such a detection again, as before 6db527d | See below |

The checker's change can report a false violation in a narrow case, found by reading. `false_receipt` needs no signed denial: an auditor whose challenge of a receipted file times out,
just after its other challenges passed, also gives that verdict. If that decides the state on the cheat's side of a second partition, the checker takes it for a detection.
That is unlikely to affect `TestPromisesHoldUnderFaults`: counting starts 60 s after a detection, and by its planned durations that schedule ends about 30 s after its second partition begins. The test passed with it.

## Review of the tests of saving and recovery

Models that wrote none of these changes reviewed them. The verdicts are model-labelled. The first read e1b430e, 68756b7, c00520d and f109ae0:

| Change | Verdict |
|---|---|
| 68756b7: the fixture for abandoned changes serves intents | **Weaker.** Intents hid every fault of the pending log |
| c00520d: the writer of both `...BlocksNoUpdate` tests cooperates, with a timeout of 5 minutes | **Weaker**, as the product is, and the old case had no test |
| `TestOneUnrelatedChangeKeepsThePrecondition`; the replaced expected failure for another machine's change | As strict; replaced by a passing test |
| The two `...Mix` tests, `TestUnreadablePendingLogCausesOneCancellation` | Stricter. e1b430e only adds a test |

The second read the later ones:

| Change | Verdict | Result |
|---|---|---|
| 1cd3335: `TestFutureDatedBackupSupersedesNoHistory` became an expected failure | Accepted. Its set-up and condition are unchanged, and its fix was undone | It has a README line. `TestRestoredEpochReadmitsNoLostHistory` forbids what that fix had allowed |
| 1cd3335: `TestKnownIssueLostNewerEpochOutlastsARecovery` keeps the ledger at the genesis | **Narrower.** The earlier case is fixed, and is `TestOnlyAQuorumEndsTheWaitForALostNewerEpoch`. The open case with other voters had no test | It now has both open cases |
| ec25b44: that fixture serves intents only for another machine | As strict as before 68756b7 | `...CausesOneCancellation` failed with f109ae0's fix reverted, and `...SkipsNoCancellation` with an unreadable log taken for an empty one |
| The `...BlocksNoUpdate` tests | Their timeouts were longer than needed | Both clients have the default again, and exactly 2 attempts are required. Both tests failed with a writer that does not wait, which is `TestKnownIssueWriterThatIgnoresReservationsBlocksAnUpdate` |
| 9f7bbc3: `TestVoterBehindItsAnchorFollowsAnotherVoter`, read by a further model | **Narrower**, with the rest as a known issue, and **weaker**: it compared no header | The comparison is restored |

## Review of the tests of storage, reads and serving

Three models judged changes that they had not written. The verdicts are model-labelled.

| Change | Verdict | Result |
|---|---|---|
| 9e78757: two tests replace `TestAdoptionKeepsTheQuotaAndContinuesUnderAHigherOne` | The old test was wrong: it required a bound that no release had, and that [withdrew adopted files](bugs/small-quota-withdraws-adopted-files.md). As strict on the bound that remains: the same error, used bytes, link count and continuation, now at the volume's reserve | `TestQuotaDoesNotLimitAdoption` requires the opposite of the removed rule. From the diff |
| 9e78757: `TestChecksGradeTheirInput` expects "Free space on the volume", not "storage.quota" | As strict: the same input and grade, and the old advice no longer helps | From the diff |
| `TestNewClientDoesNotWaitForIsolatedServersToRefuse` passes if 1 of 5 attempts is fast | **Weaker** for intermittent stalls. A single attempt passed 40 of 40 runs | It now requires 3 of 5 |
| 17da1e3: the slow disk's auditor; 73db7f2: the checker's online keys | Looser, but justified | Kept |
| c9d9844: the known issue of the lost republication | Narrower | A new ordinary test has the removed case |
| 850d78e: three gateway tests disable the cache directory | **Narrower**: they no longer cover the default. The package also passed without four safeguards of spilled responses | Those three are unchanged. Each test below failed without its safeguard |

| Safeguard | Test |
|---|---|
| The reserve for `/v1` | `TestSpilledPagesLeaveSpaceForTheAnswersThatCommandsNeed` |
| The cache's trim | `TestCacheYieldsItsSpaceToASpilledResponse` |
| The charge at each progress | `TestReaderOfASpilledResponseDoesNotYieldWhileItProgresses` |
| The close after a failure | `TestUnreadableSpillFileDoesNotEndAResponseNormally` |
