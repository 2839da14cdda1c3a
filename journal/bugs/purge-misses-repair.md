# A running repair stored purged bytes

Found by the storage tester, a model: `storage/purge-misses-repair`. A mirror renamed a file into `objects/` after its purge, and kept it.

The cause, the fix and its cost are in [purge-skips-open-upload.md](purge-skips-open-upload.md).

**Tests**, seen to fail at 420af68: `TestPurgeDeletesTheTemporaryFileOfARunningRepair` and `TestRepairThatAPurgeOvertakesLeavesNoBytes`.

**Script.** It passes, with and without `--control`.
