# An interrupted merge lost the only list of lost revocations

**Found by** a model tester. Ctrl-C after the last certificate printed only the error, and every server had deleted its abandoned ledger.

**Cause.** The command discarded its result after most errors.

**Fix.** It prints the plan's result after any error, and the server logs the changes that no merge repeats whenever it plans.

**Test.** `TestMergeChangesNothingBeforeItHasEveryFile`.

**Cost.** None.
