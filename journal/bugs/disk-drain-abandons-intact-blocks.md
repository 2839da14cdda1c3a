# `disk drain` called a disk with the last intact copy of some blocks safe to unmount

**Found by** a model tester: two holders had one changed bit each, in different blocks. After the drain the file was unreadable for good.

**Cause.** The mover only counted quarantined files. On a read-only disk, where the quarantine's rename fails, it did not even count them.

**Fix.** `moveDamaged` copies the readable blocks and the tree into another disk's quarantine. It never overwrites a copy with other damage: the drain then waits for the repair.
Merging two copies would need the object's size from the ledger, and is impossible for a small file, which has no tree. Waiting for a repair in every case would block the drain of a failing disk for as long as the other holders are offline.

**Tests.** `TestDrainMovesTheIntactBlocksOfADamagedFile`, `TestDrainWaitsWhileTwoCopiesHaveDifferentDamage`. The tester's script passes.

**Cost.** A drain needs space for damaged files, and stops at one that cannot be opened until it is repaired.
