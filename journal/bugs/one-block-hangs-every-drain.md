# One mirror's block kept another's drain from ending

Found by the storage review's tester, a model: `storage-review/one-block-hangs-every-drain`. It is a regression of [refusing holders](refusing-holders-block-repair.md).
Among 5 operators, one blocked a file, and the drain of another waited for ever on that shard.

**Cause.** `IsHeldElsewhere` required as many own copies as there were available servers, up to 4, and counted those that can never provide one.

**Fix.** The required own copies are limited to the available servers that have one or can make one, and are at least 1. A server cannot if it refuses reads, or has links
and lacks the space. Only an attestation from after the drain began lowers the number. The required number of holders is unchanged.

**Rejected.** Failing with the other server's name: the operator who leaves cannot change another's block, and a mesh without that server would let the drain finish.

**Tests.** `TestDrainNeedsOnlyTheOwnCopiesThatOthersCanMake` fails without the limit. `TestADrainDoesNotRelyOnAdoptedLinks` shows on processes that the last own copy still waits.

**Script.** It passes. So does its control.

**Cost.** In a small archive a drain can finish with fewer than 4 own copies, as it can with few operators. If no other server can provide one, it waits without naming the cause.
