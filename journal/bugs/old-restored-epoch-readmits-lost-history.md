# A mirror returned to a lost history that it had left

**Found by** the recovery reviewer, a model, on real processes. A mirror whose anchor had been emptied on the lost history abandoned the recovered ledger for it, and stayed at 503. A regression of 65c15e4.

**Cause.** The [exception for a future-dated backup](future-dated-backup-refuses-own-history.md) applied to every epoch up to the restored one, also of a later ledger.

**Fix,** by the saving fixer, a model. That exception is removed.

**Test,** seen to fail: `TestRestoredEpochReadmitsNoLostHistory`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** The bug of that exception is open again.
