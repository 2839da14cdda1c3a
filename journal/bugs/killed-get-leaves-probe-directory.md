# A killed `get -r` left a probe directory that no repetition removed

**Found by** the publish tester, a model: in 8 of 14 runs with 700 pairs of names that differ in case.

**Cause.** The directory in which `get` tries two names had a random name, which no later run recognized.

**Fix.** Its name has a fixed prefix, and a complete download removes those that it found, as it does [partial files](killed-get-leaves-partial-files.md).
That may hit a running probe, which would then take two equated names for distinct ones. So a probe checks that its entry still exists, and otherwise starts again.

**Tests.** `TestCompleteDownloadRemovesTheProbesOfKilledRuns`, seen to fail without the removal, and `TestRemovedProbeGivesNoResult`.
On processes, a repetition left 9 of 9 probes before the fix, and 0 of 12 after it.

**Cost.** One `lstat` for each probe, and one listing of each directory that has only subdirectories.
