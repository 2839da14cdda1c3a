# `PublishSorted` with a single-use iterator saved nothing, deleted the directory and succeeded

**Found by** a model tester: `publish-sorted-confirms-unsaved-files`.

**Cause.** The first pass validated the files, and the plan iterated again without comparing.

**Fix.** Every later pass ends with `ErrInvalidArgument` unless it has the paths and sizes of the first. That precedes any deletion or commit.

**Test.** `TestPublishSortedRefusesASingleUseIterator` failed without the fix.

**Cost.** One hash of each path for each pass.
