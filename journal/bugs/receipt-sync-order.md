# What a receipt and a deletion wait for

The code reviewer, a model, found these by reading. No script shows them, and I simulated no power loss on FUSE.

| Lead | Fix | Test, seen failing without it |
|---|---|---|
| From 64 paths on, a receipt rested on `syncfs`, which may do nothing on FUSE and reports no errors before Linux 5.8 | It is used only on ext4, XFS and btrfs, from 5.8, with the client's code | `TestVolumeSyncIsRefusedOnAnUnlistedFileSystem` |
| A copy that was already stored got a receipt without a sync of its bytes | The commit syncs it | `TestCommitSyncsTheBytesOfAnExistingCopy` |
| A quarantined copy was deleted before its replacement's name was durable | It is deleted after the sync | `TestQuarantinedCopyIsDeletedOnlyAfterItsReplacementIsSynced` |
| Reads of unknown IDs filled the queue of damage reports | Only an ID of the ledger is queued | `TestReadOfAnUnknownIDQueuesNoDamageCheck` |

**Cost.** Other file systems, such as ZFS, use one `fsync` for each file of a bulk upload. [ingest-sync.md](../ingest-sync.md) compares the two ways.
