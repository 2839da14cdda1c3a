# One damaged page in the last epoch of `ledger.backup` voided all its earlier epochs

**Found by** a model tester: a sole server that had lost `ledger/` stayed at epoch 0, and 20 confirmed files had no paths.

**Cause.** `ImportBackup` tried only the last `e` record, and any read error discarded the whole file. `MaintainBackup` overwrote a file whose later epoch a read error hid,
or that a recovery had skipped, and went on appending to a file that `rsync` had replaced.

**Fix.** The reader keeps every epoch, skips damaged payloads and bisects for the latest epoch that imports. Trying each epoch in turn would cost one import for each of thousands of epochs if the first page is damaged.
One function, `releaseBackup`, guards every replacement and deletion of the file by the ledger.

**Tests.** `TestDamageInABackupCostsNoEarlierEpoch`, `TestRecoveryKeepsTheBackupOfAnEpochThatItSkips`, `TestDamagedBackupIsReplacedAfterTheNextEpoch`, `TestBackupThatAnotherProgramReplacesIsWrittenAgain`. The tester's script passes.

**Cost.** A damaged file is renewed one epoch later than before. After a recovery it may stay as `ledger.backup.damaged-N` until the operator deletes it.
