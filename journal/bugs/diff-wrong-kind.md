# `diff` confused `deleted` and `retired`

**Found by** the command line tester, a model: `cli/diff-wrong-kind`.

**Cause.** It judged the version of the first epoch by its present state, which later events change.

**Fix.** The last version up to the second epoch decides: `retired` if a retirement ended it, and otherwise `deleted`. A diff that runs backwards has no retirement.

**Tests.** `TestDiffOfTwoEpochsNamesTheLastEventAndNeverChanges` failed before the fix. `TestDiffReadsOnlyChangedPages` expected `retired` for a live path in a backward diff,
which was the bug; it expects `deleted`.

**Script.** It passes, and so does its control.
