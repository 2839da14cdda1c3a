# A failed merge got the only copies of lost saves deleted

**Found by** a model tester. A merge that failed left new pins of the lost files. When those expired, their holders deleted the files as orphans. The pins that release 29ef398 left in place did the same after an upgrade.

**Cause.** Lost files were safe only as long as no pin named them.

**Fix.** The [deletion guard](../deletion-guard.md) keeps every orphan, and its pin, while an abandoned ledger exists, before catch-up, and for the retention period after a recovery.

**Test.** `TestExpiredPinDeletesNothingBeforeTheMerge`, `TestExpiredPinDeletesNothingBeforeCatchUp`, `TestRecoveryKeepsTheUploadsThatALostEpochMayHaveSaved`.

**Cost.** Failed uploads and retired files keep their space for that time.
