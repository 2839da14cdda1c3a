# A halted voter evicted the only copies of lost saves

**Found by** a model tester. Before `recover accept`, a returning voter deleted 11 of 40 lost files as surplus, and `drain` called it safe to switch off.

**Cause.** An inventory covers every file up to its epoch, and those of the new generation are above all lost epochs.

**Fix.** A halted server deletes nothing but purged objects, and no holder of a later generation counts for an eviction, a lease or a drain.

**Test.** `TestHaltedServerDeletesNoSurplus`, `TestHoldersOfALaterGenerationJustifyNoDeletion`.

**Cost.** A halted server frees no space.
