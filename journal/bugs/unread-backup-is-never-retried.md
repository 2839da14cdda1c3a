# A server never repeated a failed read of its backup

**Found by** the fourth core tester, a model, in a fault sweep. A sole server without a ledger stayed at epoch 0 until a restart.

**Cause.** Only a start imported `ledger.backup`, and only a damaged ledger caused another start.

**Fix,** by the saving fixer, a model. While the ledger is behind the anchor, an unread backup also restarts the services, after 5 s and then ever less often.

**Test,** seen to fail: `TestSoleServerImportsABackupThatBecomesReadable`.

**Cost.** Such a server restarts its services while it waits for a peer, but not during an import.
