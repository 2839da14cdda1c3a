# After a recovery, no retirement reached a running mount

**Found by** a model tester: `clients/recovery-ends-mount-retirements`. The kernel kept serving a retired file, and the mount printed nothing.

**Cause.** The watcher compared each epoch with the last one that it had checked. The recovery had skipped that, so every poll failed, and its error was dropped.

**Fix.** After `ErrSkippedEpoch` the watcher drops every file from the kernel's cache, and scans the retirements since the genesis, which empty files need. It logs the first of a series of failed polls.

**Test.** `TestRetirementsReachAMountAfterARecovery`.

**Cost.** One scan of the mounted directory for each recovery, and cached pages are read again.
