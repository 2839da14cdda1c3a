# `retire --epoch` with a skipped epoch retired another version

**Found by** a model tester. The number of a lost epoch selected the version of the recovery's base, which nobody had named.

**Cause.** The selection compared epoch numbers without asking whether a recovery had skipped them.

**Fix.** `PlanRetirement` refuses a skipped epoch, as every read does.

**Test.** `TestMergeChangesNothingBeforeItHasEveryFile`.

**Cost.** None.
