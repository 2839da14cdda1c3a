# A voter that was restored from a future-dated backup refused its own later epochs (open)

**Found by** the fourth core tester, a model, on real processes. The backup's last epoch was dated 5 hours ahead. The restored voter refused the 12 later epochs that a mirror had, and the mirror dropped them after the next save.

**Cause.** Every change of files that was dated after the peer's header counted as one since the recovery.

**Attempt** (65c15e4, undone). An epoch of the backup that is dated after the reset time counted as none. That let lost histories undo a recovery, [with](future-dated-epoch-readmits-lost-history.md) and
[without](old-restored-epoch-readmits-lost-history.md) a wrong clock, which is worse: this bug loses only epochs after the backup. Comparing the sender's certificate of the restored epoch could tell the cases apart, and was not tried.

**Test:** `TestKnownIssueFutureDatedBackupRefusesItsDescendants`.
