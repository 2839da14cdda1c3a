# Two publishers saved an epoch that mixed their directories

**Found by** the history tester's [load](../history-load-runs.md). A `publish` exited 1 with a conflict, and its files were saved beside another publisher's. The tester is a model.

**Cause.** The voters checked only the paths that change. The client [checks the others](printed-url-has-other-bytes.md), but another change can follow its check.

**Fix.** In format 3 a publication can carry a precondition: no path in some ranges was added or ended after an epoch. The voters check it against the parent epoch and the rest of the set.
The last change of an update names its directory or, if extra paths are kept, the source paths that it does not change. After a refusal the client compares the paths itself,
and reports a conflict or submits again. A false precondition stays false, so a refused change never takes effect later.

| Rejected | Why |
|---|---|
| One operation for each unchanged file | It covers no new path, and a million files fit no change |
| A hash of the directory's live files | It can become true again, and costs each voter a full scan |

**Limits.** The voters cannot evaluate `IsExcluded`, so a writer of excluded paths [is asked to wait](narrowed-precondition-mixes-a-directory.md#reservations).
An update of several epochs has no precondition, since its batches would refuse each other.

**Tests.** `TestConcurrentPublishersNeverMixADirectory` was seen to fail without the fix. `TestPreconditionIsJudgedAgainstTheParentEpoch` and `TestPreconditionDefersAConflictInOneSet` cover the rules,
and `TestSteadyWriterOfExcludedPathsBlocksNoUpdate` and `TestChangesOfOtherPathsNeverDelayAPublication` the availability.

**Cost.** Up to 16 KiB in one change, and one descent of the manifest for each range. An update shares no epoch with another change in its directory.
Where the source paths exceed 16 KiB, a range covers several, and another publisher's path between them causes a retry. Not measured.
