# Independent test of the bulk ledger and the recovery fixes

The tester is a model that wrote none of this code. It tested [the faster ledger](ledger-of-a-bulk-load.md), signatures for unstored headers, and the last fixes of merges and retention.
All runs used the real programs on one shared machine, at load averages of 40 to 350.

## Finds

| Find | Shown | State |
|---|---|---|
| [Holders deleted a lost save whose stage was discarded](bugs/discarded-stage-deletes-lost-save.md) | 2 of 2 runs; not without the discard | Fixed by the tester, so nobody else has tested the fix |
| [An interrupted commit deleted the pages of an open stage](bugs/interrupted-commit-deletes-an-open-stage.md) | 2 of 2 runs; not with an earlier backup | Fixed. The script then passed twice |
| `TestPollOfAnArchiveWithOneVoterAsksOtherServers` no longer reached its stale server | It passed with the client's search removed | Fixed. It fails with that client |

## What held

| Run | Result |
|---|---|
| 8 random runs on 4 servers: 92 commands that open, edit, commit or discard up to three stages of 7,000 or 20,000 files, retire or purge. Contents repeat within and across stages. One server at a time is killed, has a full disk, imports, or loses its ledger with or without `ledger.backup` | Only purges exited 1: they asked to be repeated, or named content that was readable elsewhere |
| After each fault, and in the next row's run: reads by path, BLAKE3 and SHA-256 on every server | All 100,560 had the model's answer. 58,984 were 404 for contents that no version had |
| Two stages expire, since their publisher is revoked, beside other saves and a commit | The same |
| In the 8 runs, 23 kills and 15 full disks while a server sorted an epoch's index | No corruption. None of 74,855 unmarked reads was older than a returned save |
| One of them began with two open stages of b6a80594, and kept one server of that release | The same |
| 5 servers for 5 minutes: one or two of 4 voters have a full disk, and then one is killed, paused or cut off, 30 times | None of 49,692 unmarked answers was old, and none of 59 saves was lost. Two more saves failed, whose messages were not kept |
| 14 servers of 2 operators take a staged publish of 14,000 files, with one down and one paused | Each operator had every file. All 300 sampled holders had theirs |
| Two lost branches with 64 pairs of actions on common contents, then a lost merge, with each pair of `--keep` and `--overwrite` | All merges ended, and nothing was lost. With `--overwrite`, content that both had retired and one had saved again became readable, which the manual allows |
| A voter that only lost epochs had admitted, beside a sole founder | No unmarked old answer. It neither follows nor halts, since its voters did not sign. It logs the other history, `doctor` names it, and `recover accept` works |
| Six earlier scripts on merges and retention, two of them with `--allow-retired` added | Pass |

**A wrong guess.** One run ended with 403 purged objects on every server. Its next `publish --allow-purged` had uploaded them again, and was discarded, for which the manual asks to repeat the purge.
The same steps alone left none after the purge, and then 406, all of the later source.

## Changed tests

The 66 tests that moved to virtual time ran with coverage in both forms. Eleven that lost statements ran five times in each, and six of those were read.
Coverage does not show a bound that has become easier to meet.

| Test | Review |
|---|---|
| `TestPollOfAnArchiveWithOneVoterAsksOtherServers` | Weaker, and repaired. Each network in memory numbers its ports from 1, so its two meshes had one address |
| `TestFaultySiteCacheCostsOnlyTime`, `TestReadsWaitForStartingServersWithoutRequests`, `TestJobWaitsForARestartOfTheSiteCache` | The same faults and assertions. They no longer reach renewals and refreshes in the background, which they do not assert |
| The other 62 | The same limits and workloads. No loss of coverage that concerns their subject was seen |
| `TestPlanFindsEachLostEpochOutsideItsHistories`, `TestServerAdmittedInLostEpochsFollowsTheRecovery`, `TestReadJustBeforeCatchUpWaitsForIt` | Stricter |
| `TestResponseOfAnotherTypeThanItsNameIsRefused`, `TestMergeCallsNoFileMissingWhileADiskIsOffline`, the catalog's case before `Ready` | As strict |

## Leads

- A merge may retire content that a longer lost history saved again. Holders then delete it after the retention period, even while that history's server is down. Read.
- Holders wait for no server that only lost epochs admitted, since it is no member. Read.
- With paths of 930 bytes, one purge covered 2,256 versions, where the manual says up to 16,384. Purging 7,000 took about two minutes.
- Not run: a stage that expires by time, a power loss, an index beyond the filter's first range, and a shard whose holders all block a file.
