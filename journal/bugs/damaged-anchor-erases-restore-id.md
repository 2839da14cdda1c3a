# A damaged anchor erased the record of an earlier recovery

**Found by** the recovery reviewer, a model, on real processes. A voter was recovered with its clock behind. After its anchor file was truncated, a lost history undid its saves. A regression of db79d18.

**Cause.** A damaged anchor counted as a new restore, and replaced `.restored` and `.reset`.

**Fix,** by the saving fixer, a model. It leaves `.restored` if the ledger is past that epoch, and never moves `.reset` back.

**Test,** seen to fail: `TestDamagedAnchorKeepsTheRecordOfAnEarlierRecovery`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** By reading, a second restore beside a damaged anchor has only the guard that depends on the clock.
