# Intermittent test failures

**Problem.** Four tests failed in some runs only. Each was repeated until it failed often enough to show its cause.
All four were faults in the product, and none of the tests was changed.

| Test | Failures | Cause | After the fix |
|---|---|---|---|
| mesh: `ReplacedAndDeletedVersionsStay…` | Stalled in a full run on a loaded machine | One audit in 8 repeats its read by path. For a superseded version, that path names other bytes or none. A failed read is repeated at every audit, so the honest server stayed unverified. A fast run ended before enough audits | `OldVersionsFailNoAuditOfAnHonestServer` waits for 120 passed audits. It failed in 11 s before |
| auditor: `DeletedFilesCauseOneLossThenScrub…` | 24 of 200 | The snapshot lags behind a loss. It still showed the server as verified, which cleared the record of the running scrub, and a second one followed | 0 of 200 |
| holdings: `ObjectThatExceedsTheQuota…` | 16 of 144, with 12 copies on 2 cores | If the collector marked the server as full between two objects, `Store` skipped the rest and returned nil. So did a cancellation | 0 of 288 |

**Rejected.** Clearing the scrub's record only when the server becomes verified again: a loss that never unverifies it would
suppress the next scrub. Letting `Store` continue until a write fails: it would use up the margin of free space.

**Wrong guess.** The tests that sleep in real time were the first suspects. Those that were read inject a delay, poll, or assert that
nothing happens, and none of them failed in two runs with the race detector on 2 shared cores.

## Repair on nearly full disks

In `PartitionsLeaveNoExtraHoldersAndBlockNoSave`, one shard sometimes stayed at 3 holders on one side of a partition.
Every other server of that side was full. One had spent 34 of its 73 new files on incomplete shards, which count for nothing.

| Option | Runs that stalled | In the stalled run |
|---|---|---|
| None | 1 of 5 | |
| A fifth copy leaves space for shards that other servers may fail to repair. A wrong guess, not kept | 1 of 6 | 33 of 73 files in incomplete shards |
| The queue starts only shards that fit together, and always one | 1 of 16 | 10 of 73. A server stopped one file short, with space for 6 in its margin |
| That, and a copy that has begun may use the margin (chosen) | 0 of 30 | |

These counts do not prove that the stall is gone. Repairers are chosen by rank, and no copy moves to make space for another,
so a shard can still lack a holder while servers that already have it have space. On a server that has space for only one of
two shards, an urgent copy now waits for the running one.

The stall returned in 2 of 3 runs of the whole suite on 12 loaded cores. The objects' modification times showed three causes, each now with a unit test.

| Cause | Evidence | Change |
|---|---|---|
| A server that had declined an optional fifth copy counted as stalled. After a further loss, every such server made the fourth copy at once | 146 of 400 files had 5 holders on the side where 21 had 3 | The repairers' timeouts restart when a shard falls below the threshold |
| A repairer that became full was replaced while its copies still ran | Another server copied five of its shards again | It counts while it reports repairs |
| The queue compared file sizes with the free space, but the quota counts blocks | In both runs a copy stopped at 9 of 10 files | The queue estimates blocks |

They were measured only together, with both versions running at once on 12 cores. Each passed 9 of 9 runs. The first partition left
8.43 to 8.66 copies of each file before, and 8.42 to 8.47 after. That shows less waste, and does not prove that the stall is gone.

**Left.** With up to 16 copies of the test, builds and a real-time network emulator sharing the cores, 10 of 24 runs failed before the change and 18 of 24 after it.
The second series started later, so the loads differed. Servers there reported their own attestations as overdue, and many runs stored 9.6 to 9.9 copies of each file,
which filled every disk. Some also stalled at 3 holders. The test is not reliable once servers get too little CPU to meet the accelerated audit deadlines.

## Failures outside the product

| Test | Failures | Cause | Change |
|---|---|---|---|
| promises: `PromisesHoldUnderFaults`, "saved bytes are readable at the end" | Once in CI, with the example cut from the log. 0 of 82 under load, and 1 of 8 with 1 s added before the final reads | Seed 1 deletes two paths in the last seconds. The end of the record interrupted a deletion that was then certified, and the checker took "not found" for lost bytes. That CI failed for this reason is inferred | The checker allows for the deletion, and the recorder also reads that version by epoch. 0 of 8 with the delay. A failure ends with its first example |
| mesh: `PythonReadsVerifiedBytesOrRaises`, "no mirror is known" | Once in CI, and 1 of 1 with 10 s added before the read | All four servers signed wrong bytes, and were all excluded 6 s after the restart. The read rightly found no mirror | Three of them now send wrong bytes only to readers |
| gossip: `ThreadSanitizer: CHECK failed` | 1 of 3 runs of the suite | Under `synctest`, Go 1.26 runs a timer that is already due on the waiting goroutine, with one race context for the whole bubble. Two at once are the probable cause | An instrumented runtime found 392 such waits at four places in the tests of all packages with bubbles, 255 of them in gossip. None of the four creates such a timer now |
| repairer: `EmergencyCopyIsReported…` | Once under load | The fake source delivered a file after its read was cancelled | It returns the context's error |
| client: `ReplacementsAndDeletionsShareTheLastEpoch` | 1 of 3 runs of the suite | It needs 12 s of CPU, and a change has 45 s | It checks an order, so it allows 10 minutes |

**Wrong guess.** The first two looked like one defect: a reader that gives up on servers that have just restarted.

## Two scenarios of the auditor

Both failed through faults in the product, and neither test was changed. A model repeated them from compiled binaries on a loaded machine.
The first failed in 4 of 122 runs at 420af68 too. The second is newer than that release.

| Test | Failures | Cause | Fix |
|---|---|---|---|
| `OutsourcerThatLacksSourcesInAPartition…` | 2 of 200 | An auditor limits its verdicts against servers that most auditors pass. It counted the expired passes of auditors beyond the partition, and so omitted its verdict on the cheat at random | An expired pass does not count for a server that is online |
| The same, with `open_challenge` | 2 of 2,283 after that fix | An auditor heard of the accusation while the cheat was still verified, so its trial waited for a passed audit. Its own accusation then fell under the rate limit, and the trial never ran | The pending accusation records that the server is unverified |
| `ServerThatStaysBehind…`, still verified | 12 of 134 | The 90 s began at the server's next review, up to 30 s after its auditors had attested the epoch | An auditor's new epoch schedules a review. 0 of 407 |
| The same, still unverified | 1 of 134, and 2 of 407 | After the server caught up, its auditors published their omitted passes only with their next round | They attest at once |

Each fix has a test that failed without it: `ExpiredPassesAreCountedOnlyWhileServerIsOffline`, `PendingAccusationBecomesUndecidedOnceServerIsUnverified`,
`EpochDeadlineStartsWhenMostAuditorsAttestTheEpoch` and `AuditorsPublishTheirPassesAtOnceWhenServerHasCaughtUp` (20 of 20 runs).

**Rejected.** Ignoring expired passes for offline servers too: beyond a partition they are probably verified, and verdicts on them would count as false.
Starting the 90 s at the date of the auditors' attestations: they could backdate them.

**Cost.** One more attestation from each auditor of a server that catches up.

**Result.** With all four fixes, the first test failed in 0 of 1,180 runs. That does not prove its second fault gone, which was about as rare.
The second test and its new sibling failed in 0 of 1,016 runs together. A further 2,660 runs of the package's tests, each at least 11 times
except for the large mesh, had no failure.

## Client tests that shared a process

With a load average above 100, three tests of `client` missed their timeouts under the race detector. Their mock servers share one process with the package's other tests.
`TestLargeChangeLeavesAServerThatHangs` took 26 and 35 s beside those, and 8 s alone at the same load. `TestReadsWaitForStartingServersWithoutRequests` failed 6 of 14 concurrent runs of the package,
and took 2.3 to 2.7 s alone, as it does at 420af68. One of its failures counted 62 requests, which was not traced.
Those two, `TestTimeoutStartsWhenTheChangeHasBeenSent` and the costly `TestReplacementsAndDeletionsShareTheLastEpoch` are no longer parallel. No limit or workload changed.
A reviewer, a model, judged them as strict.
`TestBacklogOfColdReadsSendsABoundedNumberOfLookups` later took 29 s and counted 297 lookups against 256. Its limiter frees every slot after 2 s, so it too runs alone.
A second reviewer, a model, judged that **as strict**: the 512 reads, the delay of 500 ms and the limit of 256 are unchanged, and the parallel test asserted a bound that the limiter does not promise after 2 s.
The test still uses real time, so a starved process can still fail it.

## A dropped log line

`TestEpochsAfterTheBackupAreImportedFromTheDamagedLedger` once recovered its ledger without the log line that says so. The log had a gap of 5 s there.
The inferred cause: after one write took 1 s, as it can in a starved process, further lines were dropped at once. Up to 256 now wait.
`TestBriefDelayOfTheLogOutputDropsNoLine` failed without that.

## Two false premises

A model repeated compiled tests on a loaded machine. In these cases the test was wrong.

| Test | Failures | Cause | Change |
|---|---|---|---|
| holdings: `InterruptedUploadYieldsTheLastByte…` | 9 of 209 | The collector also aborts an interrupted upload at 0 available bytes, and sometimes did so before the test had checked that none were left | No collector runs. 0 of 444, and it still fails without its fix |
| holdings: `ResumedObjectWithAWrongPrefix…` | Once under load | Inferred from the code: the fixture keeps an interrupted upload for only 600 ms | This test and two with the same premise keep it for 10 hours |

A failure of `ReadsInALargeMesh` in the same runs was [a bug of the system](bugs/search-waits-for-directory.md).

**Left.** With about 4 cores for the whole suite, tests of `client`, `test/mesh` and `test/promises` miss their real-time limits.

## A walk-through's server that exited at its start

In one CI run, the first server of `TestTheOnlyServerIsRestoredFromABackupThatWasTakenWhileItRan` exited with code 1. Its log was lost, since the failed stop ended the cleanup that prints it.
613 further first starts, 150 at a time, all succeeded. The inferred cause is the test's random address: each machine drew one of 12,800 with no check, and all use the same ports.
No address is now drawn twice, and the log is printed after a failed stop too.

## Client tests in virtual time

Five tests of `client` failed in two runs of the suite, four of them at a load average of 180. A model reproduced all five in one run, by stopping
the test process for 3 s of every 4. Each assumed that the process gets enough CPU before one of the client's timers fires. None showed a regression.

| Test | Timer | Evidence |
|---|---|---|
| `SlowLookupsDelayNoRead…` | A freshness certificate lasts 3 s. After it, reads share one lookup, so 64 never arrive | The failed run took 4.2 s to reach that step. With a sleep of 3 s there, 1 lookup arrived |
| `BacklogOfReadsByHash…` | A lookup's slot is freed after 1 s, and the test's server uses 0.5 s of that | 416 and 273 lookups against a limit of 256, and 1,005 with a slot that is freed at once |
| `JobsReadEachByte…` | A job leaves a site cache whose health check takes 2 s | The jobs dialed mirrors. That this timer fired is inferred from the code |
| `ReadsInALargeMesh` | The test's deadline of 10 s | Two subtests missed it |
| `TimeoutStartsWhenTheChangeHasBeenSent` | The 19 s include the mock servers' commit | The change was not certified in time |

**Change.** These tests, `BacklogOfColdReads…` and `SiteCacheServesBytesThatAnotherProcess…` run under `testing/synctest`, on the in-memory `apitest.Network`.
Its clock advances only while every goroutine waits, so CPU time counts for nothing. No limit, delay or file count changed. Each subtest of `ReadsInALargeMesh` now has its own mesh.
The download loop no longer sets a timer that is already due, which it did 10 times in each run of that test: such timers can crash the race detector under `synctest`.

**Result.** All seven passed one run with the same stops. Without stops or the race detector, each passed 15 to 300 repetitions. Reads by hash sent at most 200 lookups in 200 runs.
Four were checked against a broken client, and failed: with a slot that is never freed, one that is freed at once, no shared lookups, and a timeout that does not restart.

A run of the whole package on 4 cores then failed only `ReaderInAPartitionAsksEachServerThatIsBehindOnce`, with 8 refusals against 5. It took 16 s, and a reader avoids a server that is behind for 10 s.
In virtual time it passed 120 of 120 runs with the race detector, and counted 250 refusals with a client that does not avoid such servers.

**Rejected.** Running them alone again: that had been undone to shorten the suite, and a starved process still failed them.

**Wrong guess.** The search for a certificate among servers that seem down was the first suspect. It follows only an answer without a certificate, which the first test's server never sends.

**Left.** These eight use no sockets now, and the package's other tests still use real time. Once a certificate has expired, all reads of a client wait for the one lookup that
asks for the next, so a lookup that is slow on every server delays them all.

## The library's tests beside all other packages

Four further tests of `client` failed in one run in which the host took up to half of the CPU time: `TestSnapshotReadsAheadOnlyOfASequentialReader`, `TestEmptyHolderMapDoesNotCauseALookupForEachRead`,
`TestJobWaitsForARestartOfTheSiteCache` and `TestSlowVerificationFailsACertifiedSave`. The package took 388 s.
Running it alone did not help. Most of its CPU time went to [page faults of the race detector](race-detector-page-faults.md), and the rest of the cause was the use of real time.

A model stopped the test process for half of the time, up to 2.5 s at once, in two runs. Ten tests failed, among them those four.
They now run in virtual time, with the other tests that delay a server, measure a duration, count requests without hedging or use a site cache. No limit, delay or workload changed.
Most passed 125 repetitions without the race detector, and none failed. An instrumented runtime found no timer in them that was already due.

These stay in real time:

| Tests | Reason |
|---|---|
| `PublishRetriesWhileEveryServerIsUnavailable`, `PublishThroughAServerThatIsBehind…` | They hang in virtual time. A publication waits in a `sync.Once` or a mutex for its first polls, and the clock does not advance during such a wait |
| `ReadInAnOutageFailsOnlyWhileNoServerResponds` | It failed 1 of 25 runs in virtual time, and 0 of 150 in real time. Inferred from the code: its second read starts at the same instant as a search that fails, which then counts for it |
| Tests without a delay of their own | They keep the coverage of sockets |

## The whole suite at a load average of 100 to 700

A model ran every other package once, at a low priority beside other work. No test under `internal` or `cmd` failed. The run of `test/mesh` was stopped after about 120 of its 130 tests.

| Test | Cause | Change |
|---|---|---|
| `MergeCallsNoFileMissingWhileADiskIsOffline` | An epoch was certified between the backups and the stop of a server. That server then halted on a lost history, and never answered the merge | The backups follow the stop and a save. The assertions are unchanged |
| `AFalseRepairerIsDistrustedAndReplaced` | [A bug of the relay check](bugs/honest-server-fails-relay-check.md). Also, fewer than two servers lacked the file, and the test needs two | The bug is fixed. The premise is unchanged |
| `ReportCountsEachDownloadOnceAcrossARestart` | It counted two further downloads. Inferred: audits that their auditors did not retract | None |
| `AFalseReceiptMakesItsSignerUnverified…` | The cheats were unverified for `audit_loss`, and not for `false_receipt` | None. Not traced |
| `PromisesHoldUnderFaults` | Writes took 20 to 60 s, and the file of the cache probe was never saved, so one promise was not exercised | None |
| `P6Sampling…`, `AFileThatDoesNotFit…`, `PythonReads…`, `TheDemo…`, `ReadersSeeAllOrNone…` | Four exceeded a deadline, and the demo exited with code 1 | None. Not traced |

`ArchiveAdoptsRegionsUnderReadLoad` failed too, with a holder too few, two further failures of the relay check and one verdict of `false_verdicts` against an honest server. Those were not traced.

**Left.** Accelerated meshes of real processes need more CPU than they got there.

## A count that was read too early

`TestEachPieceIsCountedOnceWhateverTheMirrorsDo` of `download` counted 19 of 20 spans in 1 of 262 runs, and once before that. Inferred: a hedge had ended the last read before the silent mirror's handler ran.
The test now waits until every goroutine is blocked before it compares the same counts, and failed 0 of 1,689 runs.

## Witnesses in another order

`TestSilentWitnessIsReplacedAfterTheTakeoverDelay` failed one run of CI, and 2 of 1,200 repeats. The fixture started the voter before the other servers had joined its network.
In 4 of 3,200 starts, the voter's first probe found server 1 absent, and rightly appointed servers 2, 3 and 4, or 4, 1 and 2. The fixture now runs no server until all have joined.
No test's assertion, timeout or workload changed, and 0 of 6,400 repeats failed. A model did this, and nobody has reviewed it.
