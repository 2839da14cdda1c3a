# One disk that was reached through two mounts lost its files

**Found by** a model tester with bindfs: the mover copied each object onto itself and deleted the "other" copy, 94 of 100 files.

**Cause.** Disks were compared by device and inode number, which differ between two FUSE or NFS mounts.

**Fix.** When a disk is attached, prepared or starts to take writes, a file with a random name is created on it and looked up on each other disk, and the other way round, since a union mount shares files in one direction.
A stored random ID was rejected: it needs a migration, which a read-only disk cannot take, and a restored copy of a disk would count as that disk.

A second bug of identity was a known issue: a disk that was marked before its server's key rotation was accepted by another server. A rotation keeps the operator and the name, so the marker's key now leads to its active successor.
The expected-failure test used a key that had never been a member, which no rotation produces. Its replacement rotates a key in the ledger.

**Tests.** `TestOneDiskUnderTwoDeviceNumbersIsUsedOnce`, `TestDiskMarkedBeforeARotationStaysItsServers`. The tester's script passes.

**Cost.** Attaching a disk creates two empty files for each other disk, and waits up to the disk timeout for one that hangs.
