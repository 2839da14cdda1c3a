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
