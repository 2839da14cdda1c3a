# A publish failed beside a writer of other paths

**Found by** a model tester (`limits/excluded-changes-fail-publish` and `limits/unrelated-writer-fails-large-publish`). An update exited 1 after another command had saved 15,000 files that it excluded.
A plain publish into a tree of 60,000 files exited 5 beside a writer of another subdirectory.

**Cause.** The excluded changes exceeded the voters' work budget, which was a final rejection. The other paths were false positives of the filter, each of which caused a new plan.

**Fix.** The client [revises its precondition](../revising-a-precondition.md).

**Tests,** seen to fail: `TestWriterOfAnExcludedDirectoryCostsOneAttempt`, `TestManyExcludedChangesNeedNoNewPlan`, `TestWriterBetweenUnchangedFilesCostsOneAttempt` and `TestPublicationWithoutRoomForItsFilterIsStaged`.
`TestRevisedPreconditionStillFindsARelatedChange` guards the conflicts. Both scripts pass.

**Cost.** A real conflict takes one more scan before its new plan.

**Open.** `TestKnownIssueSteadyWriterOfPathsThatOnlyTheClientExcludes`. Each attempt is now one epoch instead of a plan, but the voters cannot evaluate a function of the client.
