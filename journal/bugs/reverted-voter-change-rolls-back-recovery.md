# A reverted change of voters undid a recovery

**Found by** the second ledger tester, a model (`ledger-review2/reverted-voter-change-rolls-back-recovery`). A voter had joined and left in a lost history.
A mirror returned with its epoch 8, and the recovered founder abandoned epoch 12 with eight saves.

**Cause.** A [lost history with the same voters](longer-lost-history-rolls-back-recovery.md) was refused only if it was not shorter. A change of voters prevails at any length.

**Fix,** by the recovery fixer, a model. That refusal also covers a shorter chain with a change of voters after the ledger's last one.

**Option not taken.** Refusing every shorter chain would also refuse the ledger's own ancestors, on any server whose first start came after them.

**Test,** seen to fail: `TestRevertedVoterChangeUndoesNoSaveOfARecovery`. It also shows that the holder leaves its history.

**Cost.** No message changes. By reading, a voter without a reset time still yields. If the others need it for a quorum, saving then stops until it is emptied, where formerly all of them lost the saves.

The script passes with and without `--control` (one run each).
In both runs its mirror, which joined after the backup and so is no member, stays on the lost history.
