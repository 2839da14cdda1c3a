# A damaged abandoned ledger stayed for good, and no pin expired (partly open)

**Found by** the second recovery reviewer, a model, on real processes. A sole voter was restored whole, with a damaged manifest page. It caught up, but never reported or deleted the old ledger. A regression of db79d18 and aef30dc.

**Cause.** The scan before the deletion failed at each start, and pins wait for the report. A kill during the deletion also left a ledger that never opened.

**Fix,** by the last saving fixer, a model. The server deletes a ledger whose last header the archive has, if the scan finds no lost change before the damage. It renames a ledger before it deletes it.

**Tests,** seen to fail: `TestDamagedAbandonedLedgerOfTheSameHistoryIsDeleted` and `TestInterruptedDeletionLeavesNoLedgerSetAside`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** As at ef5c8d4, a [certificate of a lost history](lost-certificate-deletes-abandoned-ledger.md) can delete such a ledger, now only if the damage also hides all its changes. A kill can leave a directory `*.discarded`.

**Open** for a ledger that does not open, or whose last header the archive lacks: `TestKnownIssueDamagedForkKeepsUncertifiedUploads`. aef30dc stays, since the pins may hold the only copy of a confirmed save, and this bug costs only space.
