# A voter's status could omit an epoch that it had signed

**Found by** the second core tester, a model, from the code. It was not reproduced on real processes.

**Cause.** The status reads the ledger's epoch, and then asks for a lock on exactly the next one. If the voter committed that epoch and locked another in between,
the answer denied both, and counted for a confirmation of the old epoch.

**Fix.** A lock on any later epoch counts. A sole voter is exempt, since no other server has a certificate before it.

**Test,** seen to fail: `TestLockOfALaterEpochPreventsAConfirmation`. It sets the two values that such a read sees. **Cost.** None known.
