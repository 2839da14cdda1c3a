# One batch took the reserve of inodes

Found by the storage tester, a model: `storage/inode-reserve-exhausted`. A publish of small files left no inode, and the ledger stayed read-only.

**Cause.** Inodes were measured only between batches, and a batch has up to 2,048 objects.

**Fix.** On a volume with under 282,144 free inodes, each object first measures them, and creates the directories that its commit would.

**Rejected.** A counter of reserved inodes: it misses directories, pins and other programs, which `statfs` sees.

**Test**, seen to fail at 420af68: `TestOneBatchLeavesTheReserveOfInodes`.

**Script.** It passes, with and without `--control`.

**Cost.** One `statfs`, and sometimes a `mkdir`, for each object on such a volume. Each concurrent writer can still take one object from the reserve.
