# A file replaced a directory in two epochs

**Found by** a model, and listed as a known issue. The first epoch had neither, and stayed the newest after an interruption.

**Cause.** An added path was checked against the parent epoch, which still had the files that the same publication deletes.

**Fix.** In format 3 those files do not count, and the client sends the addition with the deletions. The rules for two publications needed no change:
another addition under the path, or another operation on a deleted version, already conflicts. Earlier formats, and an update that exceeds one change, keep the two epochs.

**Tests.** `TestFileAndDirectoryReplaceEachOtherInOneEpoch`, seen to fail without the fix, `TestAdditionMayTakeThePathOfItsOwnDeletions` and `TestFormat2KeepsItsRulesForPublications`.

**Cost.** A voter reads the deleted entries under the path once more. Not measured.
