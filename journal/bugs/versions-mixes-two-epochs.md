# `versions -r` mixed two epochs

Seen once by the core tester, a model, when the output blocked during an update.

**Cause.** A scan of several answers continues in the newest manifest that the client knows. Other listings select their epoch from the entries, but `Client.Versions` returned them as they were.

**Fix.** It omits entries that were added after its first epoch, and reverts the others with `Entry.RevertToEpoch`. Pinning the root was not tried: it fails once servers drop the old pages.

**Cost.** An entry keeps only its last purge, so a version that is purged a second time during the listing appears as retired. One that is restored meanwhile has no reason. Both were [fixed later](versions-during-purge-or-restore.md).

**Test.** `TestVersionsListsOneEpochDuringAnUpdate`. On processes, one update of 9,000 files during a blocked listing did not show the bug, with or without the fix.
