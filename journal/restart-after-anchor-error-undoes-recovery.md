# Open: a restart after an error on `anchor` leaves a recovery unprotected for one epoch

**Found by** the last reviewer, a model, in 2 of 2 runs. A restored sole voter could not write to `anchor`, and saved three files. Its operator repaired the directory and restarted it at once.
A mirror returned 15 s later with a longer lost history: the three files became 404, and a retired one 200. `lost-changes.json` listed the changes.
The recovery stayed if the restart waited for the anchor file, or if the mirror returned after 75 s and a further epoch (one run each).

**Cause.** The [pending reset time](anchor-error-disables-recovery-guard.md) is only in memory. The second start records its own time, and `predatesRecoveredFiles` is false until the ledger has a later epoch.

**Options,** from reading the code. Neither was built, because no time remained to review a change of the recovery rules.

| Option | Risk |
|---|---|
| Keep the pending time in the data directory | A backup copies it. After a later restore, that old time would replace the true one and disable the guard |
| Store it at shutdown | It covers neither a kill nor a repair that needs the restart, such as systemd's `ReadWritePaths` |

**Workaround.** Empty the data directory and `anchor` of each absent server before it returns, as the manual says.

**Test.** `TestKnownIssueRestartAfterAnAnchorErrorUndoesARecovery`. It reopens the anchor store in place of restarting a process. Its control writes the anchor first.
