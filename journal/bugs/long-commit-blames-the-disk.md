# Voters reported a disk failure during a long commit

**Found by** a model tester. Among 150 busy voters, 45 reported "its disk is full or hangs" with 2 of 8 GB in use. Such a voter is not counted as available, and may lose its vote to a standby.

**Cause.** Any step of the event loop above 14 s counted as a disk failure. Storing an epoch is one step, and for a large stage it is mostly computation.

**Fix.** The ledger counts its reads and writes in progress. A commit counts as blocked only while one of them is.

**Test,** seen to fail: `TestLongCommitIsADiskFailureOnlyIfTheDiskHangs`.

**Cost.** Two atomic additions for each file access of the ledger.
