# Several voters certified nothing after a restore from a live backup

Found by the tester of the ledger's fixes, a model (`ledger-review/live-backup-stops-voters`).

**Symptom.** Two voters served the restored files, and every `publish` exited 5.

**Cause.** The backup copied `voter/` after later epochs, and the voter waited for an epoch that no server had. Only a sole voter deleted such a state.

**Fix.** Any server whose anchor file is absent and can be written deletes a voting state beyond its ledger's next epoch. Restart treats that as a lost disk, which a restored backup is.
A present, damaged or unwritable anchor keeps the state, and so does an empty ledger.

**Rejected.** Leaving `voter` out of backups: existing backups contain it.

**Test.** `TestVotingStateAfterTheRestoredLedgerIsDeletedAmongSeveralVoters`, seen failing without the fix.

The script passes with and without `--control` (two runs each, with 2 voters).

**A lead of the same tester.** A damaged epoch number in `ledger.backup` stopped its updates silently. The file is kept only if its later certificate verifies, and then with a warning.
`TestBackupWithALaterEpochThatDoesNotVerifyIsReplaced` was seen failing without that.
