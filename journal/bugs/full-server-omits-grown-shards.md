# A full server did not claim returned shards that had gained files (narrowed)

Found by the reviewer of the read path's fixes, a model. A full adopter lacked 48 later files, and its tree was absent for one walk. `holders` then named it for 12 of 40 files that it had.

**Cause.** While the shards were retracted, the inventory's epoch passed the later files. A [returned shard](full-server-never-reclaims-files.md) was claimed only if it lacked nothing through that epoch.

**Fix.** Such a shard is claimed if it has a live file, and lists the others as missing, as after the loss of `holdings.state`. Those shards list at most 88 files together.

**Test**, seen to fail without the fix: `TestReturnedShardIsClaimedAlthoughItHasGainedFiles`. The script passes with and without `--control`.

**Cost.** They share those 88 entries with other partly claimed shards.

**Open.** An inventory has one epoch, and lists at most 256 files. Further shards could be claimed only with a lower epoch, which would [withdraw the later files](lagging-inventory-hides-repaired-copy.md) of every other shard.
Their copies stay on disk, and count again once the server has space. `TestKnownIssueReturnedShardsWithManyNewFilesStayUnclaimed` shows it.
