# A voter that was restored from a future-dated backup refused its own later epochs

**Found by** the fourth core tester, a model, on real processes. The backup's last epoch was dated 5 hours ahead. The restored voter refused the 12 later epochs that a mirror had, and the mirror dropped them after the next save.

**Cause.** Every change of files that was dated after the peer's header counted as one since the recovery.

**Fix,** by the publishing fixer, a model. An epoch of the backup that is dated after the reset time counts as none.

**Test,** seen to fail: `TestFutureDatedBackupSupersedesNoHistory`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** By reading, such a backup also hides the saves of an earlier recovery from this guard.
