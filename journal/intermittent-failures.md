# Intermittent test failures

**Problem.** Three tests failed in some runs only. Each was repeated until it failed often enough to show its cause.
All three were faults in the product, and none of the tests was changed.

| Test | Failures | Cause | After the fix |
|---|---|---|---|
| mesh: `ReplacedAndDeletedVersionsStay…` | Stalled in a full run on a loaded machine | One audit in 8 repeats its read by path. For a superseded version, that path names other bytes or none. A failed read is repeated at every audit, so the honest server stayed unverified. A fast run ended before enough audits | `OldVersionsFailNoAuditOfAnHonestServer` waits for 120 passed audits. It failed in 11 s before |
| auditor: `DeletedFilesCauseOneLossThenScrub…` | 24 of 200 | The snapshot lags behind a loss. It still showed the server as verified, which cleared the record of the running scrub, and a second one followed | 0 of 200 |
| holdings: `ObjectThatExceedsTheQuota…` | 16 of 144, with 12 copies on 2 cores | If the collector marked the server as full between two objects, `Store` skipped the rest and returned nil. So did a cancellation | 0 of 288 |

**Rejected.** Clearing the scrub's record only when the server becomes verified again: a loss that never unverifies it would
suppress the next scrub. Letting `Store` continue until a write fails: it would use up the margin of free space.

**Wrong guess.** The tests that sleep in real time were the first suspects. Those that were read inject a delay, poll, or assert that
nothing happens, and none of them failed in two runs with the race detector on 2 shared cores.
