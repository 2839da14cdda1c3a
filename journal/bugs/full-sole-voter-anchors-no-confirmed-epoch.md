# A sole voter with a full disk confirmed an epoch that it never anchored

**Found by** the fourth core tester, a model, on real processes. `publish` through a mirror exited 0 while the voter's ledger could not grow. After its disk was replaced, the voter certified that epoch again.

**Cause.** The voter sent the certificate to the submitter before its own commit, which waits while the disk is full. The anchor follows the ledger.

**Fix,** by the publishing fixer, a model. A sole voter sends it only after that commit.

**Test,** seen to fail: `TestSoleVoterReportsNoEpochBeforeItsCommit`. The script's set-up now fails, since its `publish` exits 5. Its `--control` passes (one run each).
The test shows the trigger without a full disk: it counts the messages that leave the voter before its commit. Another model saw it fail with only the fix reverted.

**Cost.** A save through another server waits for the sole voter's sync, and fails while that voter's ledger cannot grow. Not timed.
