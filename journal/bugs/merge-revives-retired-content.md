# A merge made retired content readable at another path

**Found by** a model tester. The archive retired a file after the recovery, and a merge saved its bytes at the second path that the lost history had for them. It also gave files to paths that the archive had deleted, and replaced one that it had changed and changed back.

**Cause.** The planner compared counts of versions within one path, and contents instead of versions.

**Fix.** It looks for each saved content in the whole of every other history. Any version that a publisher has added since makes a path a conflict.

**Test.** `TestRetiredContentStaysRetiredAtEveryPath`, `TestMergeAgreesWithTheModel`, cases of `TestMergeRepeatsOnlyUnopposedChanges`.

**Cost.** Such a lost save is listed as `not saved`, and no flag overrides that.
