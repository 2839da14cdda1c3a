# A review of the freshness changes

The reviewer is a model, and wrote none of the changes. It took about 20 minutes on a loaded machine, with meshes of 8 servers and 4 voters.

| Find | State |
|---|---|
| [A lying server marked the sparse reads of an archive with up to three voters](bugs/slot-request-marks-sparse-reads.md) | Fixed by the reviewer, so nobody else has tested the fix |
| The certifier's tests of slow stores, locks and replays passed without any one of three checks on an unstored header | `TestUnstoredStatementFollowsTheRulesOfTheLedger` or `TestAcknowledgementOutlastsAnUnstoredStatement` now fails without each |

## Statements for an unstored header (628db112)

No way to an unmarked old answer was found. The header's certificate has been verified, and the voter records the statement as one for its ledger's epoch.

| Case | Why it holds |
|---|---|
| f lying voters | The statement extends the horizon, so every later acknowledgement outlasts it. A false "unstored" only changes which of two certificates the collector prefers |
| A change of voters | A header with other voters or another recovery record is refused, and a locked change stops the statement |
| A crash | A new process assumes that its predecessor has just signed. It signs nothing before Restart ends, or with a ledger that Restart has found too old |
| The last release | No signed message has changed, and its servers already handle a certificate that is ahead of their ledger |

## Failed renewals (cae02a17, 3882804c, 51cf6f77, 8d6f17a3)

| Question | Answer, by reading |
|---|---|
| Can a reader get a certificate from before its read? | Only one with an expiry, which it checks itself and which commands outlast. A nonce still joins only an open batch |
| Can two servers wait for each other's flight? | No. A request waits for a relayed flight only if that is of a later slot, and no slot waits for an instant request |
| Does one caller fail others? | A cancellation does not. A failed slot does, by design, which the find above used |
| Can a cached share be wrong? | Its key is the whole statement, and the cache is read after the rules and the rate limit |
| Do evicted links leak? | An operator has at most 32 more, and the goodbye is that of an idle link. No real process had enough links to evict one |

In virtual time, 7 voters renewed and 9 servers had a sparse read every 5 to 8 s beside saves, for three runs of 60 s. No read was older than a returned save.

| Case | Marked before | Marked after | Mean time of a read, before and after |
|---|---|---|---|
| No fault | 0 of 251 | 0 of 251 | 277, 262 ms |
| 2 silent voters | 8 of 246 | 8 of 250 | 462, 338 ms |
| 2 lying voters | 0 of 251 | 0 of 252 | 276, 233 ms |
| Clocks up to 0.9 s apart | 0 of 254 | 0 of 254 | 297, 292 ms |
| Those clocks, and 2 silent voters | 11 of 249 | 1 of 251 | 484, 381 ms |
| Late requests that are canceled after 0.1 s | 0 of 251 | 0 of 252 | 243, 217 ms |

| Real processes, with those four commits | Result |
|---|---|
| `record` for 130 s, while one voter at a time and other servers are paused, killed or cut off | `check` found no violation |
| `record` for 120 s, with a voter and a mirror of b6a80594, and faults of up to two voters | The same |
| That mixed mesh: 51 saves, sparse reads at 7 servers, mostly just after a save, and demand at one | None of 188 sparse and 1,776 other unmarked answers was old. Marks and errors occurred only during faults |

**Not settled.** In the second record, two library clients gave 4 answers that were up to 2.5 s older than a returned save, while two voters were paused. Such an answer must be marked,
but `record` keeps marks only for shared paths. One of those clients refused an absence as unconfirmed in the same seconds, so it had no certificate.
Eleven such pauses with a client that printed its mark gave 2,756 marked answers, and no old one among 11,999.

## Changed tests of the uploads

Each is as strict as before.

| Test | Review | It fails with |
|---|---|---|
| `publish/window_test.go` | The counts are still exact, and the peak of uploads is new | A window of 5; an upload slot that is held until the certificate |
| `TestConcurrentWritersShareASyncThatStartsAfterTheirWrites` | Exact. One writer of 20 files is below 24, and three were below 64 | The threshold of 64 |
| `TestJobsWithFullWindowsDoNotWaitForEachOther` | The same workload and byte count, and a new limit in virtual time | No request beyond the window |
| `TestSlowJobEndsOnlyIfRepairCanDoBetter` | The same case, and two in which the job must end | No test for saturation |

## Three fixes

The test of each fails without it. None was run again on real processes.

| Fix | Review |
|---|---|
| A discarded stage's bytes (2f53677c) | It can only delay a deletion. Content with a version that an earlier generation retired already waited for the merge. `MayServeToMerge` has the same test of the retired epoch, but the merge in the finder's script read every discarded content |
| Parked reads (a448582f, f457db54) | 300 random outages in the scheduler's fixture had servers that return and fail again, false probes, blocked outputs and canceled reads. Of 95,368 reads, none failed, hung or ended over 4 s after its outage. Without f457db54, 18,136 were late. Without a448582f none was, so these runs do not exercise that fix |
