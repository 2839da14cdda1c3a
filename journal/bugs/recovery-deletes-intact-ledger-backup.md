# Following a recovery deleted the only intact copy of a lost history

**Found by** a model tester. A ledger had one changed bit. The server deleted `ledger.backup` when it abandoned that ledger, so the paths of 3,000 files were lost. By the code, a ledger that was already set aside as damaged went too.

**Cause.** Neither deletion asked whether the file had epochs that the archive lacks.

**Fix.** The backup moves into the abandoned ledger, which is built again from it if necessary. A damaged ledger or a backup that may end in a skipped epoch is abandoned at the next start.

**Test.** `TestDamagedAbandonedLedgerIsMergedFromItsBackup`, `TestRecoveryKeepsTheLostHistoryOfADamagedLedger`.

**Cost.** Disk space until the merge. A damaged ledger that does not open, and may predate a recovery, stays until its operator deletes it.
