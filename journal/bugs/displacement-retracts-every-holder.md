# Displacement took healthy files below 4 holders

Found by the storage tester, a model: `storage-review/displacement-retracts-every-holder`. After 6 of 12 full servers were killed, files with 5 or 6 running holders
fell below 4 audited holders for a while. No bytes were lost. It was a regression of 87871e2.

**Cause.** A server retracted a shard that any 4 others held. That is true for all 5 holders, and one outage makes all of them short of space at once.
A retraction also relied on a holder that had just stopped, since only the deletion waited for later attestations.

**Fix.** The 4 holders must rank above the server, and must attest again before the retraction as well as before the deletion.
A transfer is chosen only if it makes the shard displaceable by that rule.

Two options were not built. A delay by rank fails when a server is paused. An attested intent to retract needs a new field in attestations.

**Tests**, each seen to fail without its rule:

- `TestSimultaneousDisplacementsKeepTheThreshold` now counts the claims after each step, besides the copies at the end.
- `TestShardIsRetractedOnlyIfUnpinnedAndFourHoldersAttestAgain` and `TestEveryTransferMakesItsShardDisplaceable`.
- `TestDisplacementSchedulesKeepTheThreshold`, in the simulator: 300 schedules made 1,579 displacements without a violation. Seed 5 fails without the rank rule.

| Run on real processes | Before | After |
|---|---|---|
| The script: files that fell below 4 holders | 27 of 44 | 0 in 3 runs |
| The same with `--acceleration=1 --fill=99` | 42 of 43, as the tester reports | 0 of 40 |
| `admitted/repair-stalls-on-full-disks`: runs that stalled | 1 of 40, at a higher load | 1 of 23, with one file at 3 copies |

`TestPartitionsLeaveNoExtraHoldersAndBlockNoSave` passed unchanged in 24 of 24 runs, 4 at a time.

**Cost.** A displacement takes up to 70 s instead of 40 s. The 4 best-ranked holders gave up no copy, so a repair could stall on them until [leases](repair-stalls-on-full-disks.md#leases).

Servers with different memberships needed [a further rule](differing-rankings-retract-one-shard.md).

## Review of the changed tests

By a model that did not write them. The first two old tests required the unsafe rule, so they were wrong.

| Test | Verdict |
|---|---|
| `TestDisplacementReliesOnNoDrainingOrLinkedHolder` | As strict on draining and linked holders. Its old assertion about the fourth-ranked holder is now the known issue's test |
| `TestServerWithoutSpaceDisplacesAnAssignedCopyForARepair` | **Weaker**, as the product is: the displacing server ranks fifth to seventh, no longer first to fourth. That cannot be restored while the known issue is open |
| `TestShardIsRetractedOnlyIfUnpinnedAndFourHoldersAttestAgain` | Stricter: it keeps both cases of pins, and adds a paused holder |
| `TestSimultaneousDisplacementsKeepTheThreshold` | Its assertions are stricter, but it **lost coverage**: the rank rule alone satisfies it, so it passes without the wait before the deletion |

`TestRetractedShardIsDeletedOnlyAfterFourHoldersAttestAgain` restores that coverage. With that wait removed it failed, while the other displacement tests of its package passed.
