# An urgent repair waited for the space of a routine one

Found by the storage tester, a model: `storage/urgent-repair-waits-for-routine-job`. A copy of 10 kB did not start for 150 s, with 20 MB free.

**Cause.** The queue added the whole shards of the running jobs to the new one, although the available space already excluded what they had reserved.

**Fix.** A job counts the bytes that it has yet to reserve, and an urgent task counts only the urgent jobs.

**Test**, seen to fail at 420af68: `TestUrgentCopyDoesNotWaitForTheSpaceOfARoutineOne`.

**Script.** It passes, with and without `--control`.

**Cost.** An urgent copy may take space that a running routine one needs, which then stays incomplete.
