# A future-dated epoch let a lost history undo the saves since a recovery

**Found by** the recovery reviewer, a model, on real processes. A voter was recovered with its clock ahead, and later started without an anchor. A returning mirror undid its saves. A regression of 65c15e4.

**Cause.** The [exception for a future-dated backup](future-dated-backup-refuses-own-history.md) assumed that the longer history continues the ledger.

**Fix,** by the saving fixer, a model. That exception is removed.

**Test,** seen to fail: `TestRestoredEpochReadmitsNoLostHistory`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** The bug of that exception is open again.
