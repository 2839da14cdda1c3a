# Independent test of commits and uploads

A model that had not written them tested the fixes for [the cost of a check](cost-of-a-check.md), [rounds](length-of-a-round.md), [preconditions](revising-a-precondition.md) and [uploads](uploads-yield.md).
All runs were on one shared machine at load averages of 50 to 170, so the times are rough.

## Finds

| Find | Shown | State |
|---|---|---|
| [A repeated publish abandoned its stage](bugs/saved-subdirectory-orphans-stage.md) | On real processes; b6a80594 resumes | Fixed |
| [A disk that hangs in a link or a removal](bugs/long-commit-blames-the-disk.md) during a large commit was not reported | By reading and a unit test only | Fixed |

## Verdicts

One program was built against b6a80594 and against the new code. It made 3,000 random histories of 30 epochs: two stages, batches that remove operations, deletions, retirements, fences, commits and discards.
Names sorted around the slash, and an eighth of the histories began with 50 to 650 paths. After each epoch it checked the commit of each stage.

All 90,000 headers were equal. Both accepted the same 31,493 commits and refused the same 100,972.
7,326 refusals had another code, since a commit with several faults now reports a fence first and then the first fault by path. The histories had no purge, no publisher with prefixes, and no exhausted work budget.

## What held

| Run | Result |
|---|---|
| Three publishers repeatedly replace 3,300 files each through stages, beside small saves, while two servers at a time are killed or paused: 8 servers, 150 s | No command failed. Slowest of 135 small saves: 8.2 s |
| The same with links of 1 Mbit/s too, and 4 of the 8 servers of b6a80594, 140 s | No command failed. Slowest of 116: 6.5 s |
| The same on 28 new servers, on tmpfs, 70 s | No command failed. Slowest of 52: 4.7 s |
| After each of these | Downloads equalled the last sources, no stage remained, and no file was at risk |
| 258 updates with 262 exclusions, beside writers of excluded paths and of their own | The epoch of each of 241 with exit code 0 had exactly its source. The other 17 exited 1, and the messages that were read named a real conflict. Revisions were not counted |
| A stage that the client of b6a80594 had left | Resumed, and none remained |
| 7 of 12 operators killed right after a save | Repair began after 65 s, as with b6a80594 |
| 57 MB on 5 servers, two of them sending at 5 Mbit/s | 12 to 56 s in 12 runs, against 11 to 73 s in 12 of b6a80594 |
| The simulator's schedules and removed rules | Pass |
| 18 scripts of earlier testers on commits, preconditions, rounds, purges and uploads | 17 pass. That of the [deleted directory](bugs/deleted-directory-miss-scans-history.md) still shows its bug, which is a known issue |

**A cost.** 300 files of 10 KB, over an uplink of 1 Mbit/s to 28 servers, took 173 s and 21.7 MB, against 29 s and 3.6 MB. That is the [chosen trade-off](small-files-on-many-servers.md), and the command succeeded.

## Changed tests

| Test | Review |
|---|---|
| `TestThirdSilentProposerGetsASmallAllowance` | The known issue's workload and limit, now required |
| `TestSlowUplinkSendsNoByteTwice` | Weaker on purpose: small files may cost seven copies. Its workload and its slack of 25% are the same, and a new case requires one copy from 64 KiB on |
| `TestJobsWithSmallObjectsNeverWaitForEachOther` | Narrower than the known-issue test that it replaced: it checks routes, and runs no holder. An earlier client can still cause the cycle |
| The repair planner's fixture | A server without a shard attests the current epoch, as a real one does. No assertion changed with it |

## Leads

- A staged change keeps waiting behind other commits only if the archive's count of staged operations has fallen. Publishers that stage faster than others commit could hide that. Read.
- The writers of the main data directory share one descriptor for their syncs. If it were mounted anew while uploads never pause, they would sync the old volume. Read; further disks get a new backend.
- Not run: more than 28 servers, a power loss during shared syncs, and a real hanging disk.
