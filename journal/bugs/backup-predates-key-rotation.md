# A backup from before a key's rotation had no quorum

**Found by** the operations tester, a model, as a lead. A fixer, a model, reproduced it once on real processes: two voters were restored from backups that preceded a `server rotate-key`.
The rotated server was `not_admitted`, and `publish` exited 5.

**Cause.** The restored membership names the old key, and the manual's steps overwrote its only copy.

**Fix.** The steps keep the old key, and the recovery table says to start with it. In the same run, `publish` then succeeded.
The program is unchanged: only the old key can sign for that voter, and the certificate of the rotation is among the lost epochs.

**Test.** `TestTheDocumentedRotationKeepsTheKeyThatAnEarlierBackupNeeds` runs the manual's rotation and recovery on two real servers. It failed without `--backup=numbered`.

**Limit.** An archive that has already deleted such a key has lost that vote.
