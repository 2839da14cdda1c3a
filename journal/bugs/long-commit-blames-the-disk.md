# Voters reported a disk failure during a long commit

**Found by** a model tester. Among 150 busy voters, 45 reported "its disk is full or hangs" with 2 of 8 GB in use. Such a voter is not counted as available, and may lose its vote to a standby.

**Cause.** Any step of the event loop above 14 s counted as a disk failure. Storing an epoch is one step, and for a large stage it is mostly computation.

**Fix.** The ledger counts its reads and writes in progress. A commit counts as blocked only while one of them is.
The first version omitted links, removals, closes and `stat`, so a disk that hung in one of those during a large commit would not have been reported. A model tester found that by reading.

**Tests,** seen to fail: `TestLongCommitIsADiskFailureOnlyIfTheDiskHangs` and `TestEveryFileAccessOfALargeCommitIsPendingUntilItReturns`.

**Cost.** Two atomic additions for each file access of the ledger.
