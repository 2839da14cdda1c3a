# A renewed archive file blocked the restore

Found by the operator tester, a model (`operator/backup-behind-archive-file`).

**Symptom.** After `operator invite` had renewed the server's archive file, the documented restore never ended.

**Cause.** That file's checkpoint replaces an earlier anchor, and neither the manual nor `/readyz` said so.

**Fix.** If the anchor file is absent, and both the ledger and the checkpoint name this server as the sole voter, it continues from the ledger. The anchor records the disregarded header for later starts.
With other voters, the checkpoint shows that others may have the later epochs: the server waits, and `/readyz` names the file and the step.

**Rejected.** A new command, since deleting the anchor already is the operator's explicit step. Rewriting the archive file, which may be read-only.

**Test.** `TestBackupOfARunningServerIsServedAfterTheArchiveFileWasRenewed`, seen failing without the fix.
**Cost.** A sole voter that loses its anchor and gets old data is no longer stopped by its archive file. It logs the loss.

The script passes with and without `--control` (one run each).
