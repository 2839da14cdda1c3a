# A recovery that had saved nothing refused the lost history

**Found by** the last reviewer, a model, as a regression of [the restore's ID](recovery-with-clock-behind.md#without-the-first-lost-certificate).
A sole voter was restored to epoch 13, followed a mirror to epoch 16, and certified an empty epoch. It then refused another mirror's epoch 28, and 12 confirmed files became 404.

**Cause.** Any change of files since the backup counted as a save of the recovery, also one of the lost history.

**Fix.** The rule needs a vote with the restore's ID in the last epoch that changed files, or in one of the 31 before it.

**Rejected.** Skipping the rule if the epoch after the backup lacks the ID: a later save would be unprotected.

**Test,** seen to fail: `TestRecoveredPrefixOfALostHistoryCountsAsNoSave`.

**Real processes.** The 12 files now answer 200. [Voters with unequal backups](unequal-backups-split-voters.md) had the same cause.

**Cost.** Among several voters, one whose vote is in none of those certificates has only the rules that compare times and certificates.
