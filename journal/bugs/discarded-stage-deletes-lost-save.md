# Holders deleted a lost save whose stage the new generation had discarded

**Found by** a model tester, on real processes. Backups were taken during a staged `publish`, and a recovery lost its commit. The publisher discarded the stage that was open again.
The only server with the lost epoch stayed down for a retention period. Its merge then found no copy of 14 of 20 contents, in both of two runs, and of none without the discard.

**Cause.** [The guard](../deletion-guard.md) waits for no merge if the current generation has retired an object, since no merge saves that. An object that leaves a stage
by a discard, an expiry or a removal has a retired record too. But no version is retired, so a merge does save it.

**Fix.** Only the retirement of a version ends that wait.

**Test.** `TestDiscardedObjectStaysWhileAnotherServerMayMergeIt`. The tester's script then lost none of the 20.

**Cost.** After a recovery, discarded bytes stay as long as failed uploads do: until every active server has answered that it has no lost history.
