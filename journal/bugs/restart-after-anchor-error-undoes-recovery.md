# A restart after an error on `anchor` left a recovery unprotected

**Found by** the last reviewer, a model, in 2 of 2 runs. A restored sole voter could not write to `anchor`, and saved three files. Its operator repaired the directory and restarted it at once.
A mirror returned 15 s later with a longer lost history: the three files became 404, and a retired one 200. `lost-changes.json` listed the changes.
The recovery stayed if the restart waited for the anchor file, or if the mirror returned after 75 s and a further epoch (one run each).

**Cause.** The [pending reset time](anchor-error-disables-recovery-guard.md) is only in memory. The second start records its own time, and `predatesRecoveredFiles` was false until the ledger had a later epoch.

**Options,** from reading the code. Only the last was built.

| Option | Result |
|---|---|
| Keep the pending time in the data directory | A backup copies it. After a later restore, that old time would replace the true one and disable the guard |
| Store it at shutdown | It covers neither a kill nor a repair that needs the restart, such as systemd's `ReadWritePaths` |
| Accept no change until the time is stored | An installation of 3b09a2e whose key directory is read-only would stop saving at its upgrade |
| Require no epoch after the reset | Chosen |

**Fix,** by the ledger fixer, a model. A history that has more epochs than the ledger and ends earlier is no descendant, whenever the reset was. The removed condition also kept a new server from
mistaking two proposers' clocks for a recovery. So before the first epoch after a reset, the headers must be over 1 s apart, and a child of the newest header is never refused.
A reset time that is not stored now counts against a history with the same voters, which protects a recovery whose `anchor` is never repaired.

**Test,** seen to fail: `TestAnchorErrorUndoesNoSaveOfARecovery`. The script passes with and without `--control`.

**Cost.** A voter that can never write its anchor takes every restore for a recovery, as one with an absent anchor does. If it saves in isolation, it keeps those saves, and the later epochs of its former history are the ones listed as lost.
It still yields to a history with other voters from any sender, as [former voters must](returning-mirror-rolls-back-recovery.md#what-stays-open).
