# A voter behind its anchor imported a lost history

**Found by** the fourth core tester, a model, on real processes. A recovered sole voter got an empty data directory beside its intact anchor. A returning mirror answered first, and the saves since the recovery were undone. With a backup in place of the empty directory, the voter never saved again.

**Cause.** Behind the anchor, any later epoch of the anchor's voters counted as extending it. The guards of a recovery compare with the ledger, and were skipped.

**Fix,** by the publishing fixer, a model. The server refuses an epoch that is dated before its reset time and over 1 s before the anchor's header, unless it is the anchor's child. By reading, this does not cover a lost history that is dated ahead, or a server without a reset time.

**Test,** seen to fail: `TestVoterBehindItsAnchorImportsNoLostHistory`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** If no server has the anchor's history, the voter waits until its operator deletes the anchor.
