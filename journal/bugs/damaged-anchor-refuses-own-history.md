# A damaged anchor makes a voter with a future-dated backup refuse its own history (open)

**Found by** the second recovery reviewer, a model, on real processes. A backup dated 5 hours ahead was restored beside a truncated anchor file. Two voters stopped saving, and a sole voter lost 13 later saves. A regression of db79d18.

**Cause.** A damaged anchor counts as a recovery, which has [this bug](future-dated-backup-refuses-own-history.md).

**Not undone,** by the last saving fixer, a model. The [old bug](damaged-anchor-disables-recovery-guard.md) was worse: it also lost confirmed saves, and with correct clocks.
An exception for future-dated backups was tried, and readmitted lost histories. Comparing the sender's certificate of the restored epoch was not tried.

**Test:** `TestKnownIssueDamagedAnchorRefusesDescendantsOfAFutureDatedBackup`.
