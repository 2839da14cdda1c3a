# A merge turned a lost replacement of format 1 into a retirement

**Found by** a model tester. Both earlier versions of the file answered 410, and `restore-versions` found none. A lost `restore-versions` was not listed either.

**Cause.** The planner read every `RetiredEpoch` as a decision.

**Fix.** It reads restorable versions as superseded ones, and lists a lost restoration among the other changes.

**Test.** `TestLostReplacementOfFormat1RetiresNothing`.

**Cost.** None.
