# After a recovery, the content cache never erased a retired file again

**Found by** a model tester: `clients/recovery-ends-cache-erasure`. The retired bytes stayed on the disk through three further processes.

**Cause.** The scan for retirements started from the epoch in the cache's header, which the recovery had skipped.

**Fix.** A new generation empties the cache. That also covers the files of the lost history, which no scan finds, when the checked epoch is not skipped.

**Test.** `TestCacheErasesRetiredFilesAfterARecovery`.

**Cost.** The cache is filled again after a recovery, also with the files of other archives that share it.
