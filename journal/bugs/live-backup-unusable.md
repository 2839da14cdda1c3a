# A backup of a running server restored nothing

Found by the operator tester, a model (`operator/live-backup-unusable`).

**Symptom.** 10 of 12 `tar` backups of a sole server that was publishing did not open.

**Cause.** Pebble replaces files while `tar` walks the directory.

**Fix.** `ledger.backup` holds the manifest in one file that is only appended to or renamed over, so any copy has a whole epoch. A start imports it, verified, if it is ahead of the ledger.
It also repairs real damage on a sole server. A restored sole voter drops a voting state that the backup copied after later epochs.

**Rejected.** A `backup` command, which no existing backup job calls. A periodic Pebble checkpoint, which lacks the latest saves and can be replaced during the walk.
The file on every server: it costs each mirror of a large archive several times its manifest.

**Above 7 operators** no server had the file at first, so live backups of all servers could hold every object and no manifest. The servers of the 7 oldest storing operators keep it at any size.
`TestArchiveOfEightOperatorsIsRestoredFromBackupsWithInconsistentLedgers` runs real processes, and was seen failing without that. It deletes Pebble's `MANIFEST` from each copy in place of a race with `tar`.

**Tests.** `TestEveryPrefixOfABackupHoldsAWholeEpoch`, `TestTheOnlyServerIsRestoredFromABackupThatWasTakenWhileItRan`, and `TestBackupOfARunningServerIsServedAfterTheArchiveFileWasRenewed`, which I saw fail without the import.

**Cost.** On those servers: up to three times the manifest's pages on disk while the file is replaced, and one write of the manifest at each start. I did not time it.
A restore from this file alone lacks the certificates of older epochs that changed no voter.

The script passes with and without `--control` (one run each).
