# A failed sync showed an epoch that a power loss then removed

A model found this while [testing device errors](../power-loss-runs.md). It is a loss, and 420af68 has it too.

**How it showed.** Four voters had ext4 on thin-provisioned devices, which ran out of space. `retire` exited 0. After a power loss every ledger lacked that epoch,
and the voters never certified another: one run waited 6 minutes.

**Cause.** The sync of the ledger's log failed with `ENOSPC`, and the services started again. On a full disk the ledger opens read-only, and so replayed the log from the page cache without
writing it anywhere. The server showed that epoch, and its voter replaced the lock, which held the only durable copy, with the state of the next epoch. That overwrite needs no space.

**Fix.** Before the read-only opening, each log is synced and dropped from the page cache. A sync alone is not enough, since Linux marks the pages clean after the first failure.
An opening for writing copies the logs to synced tables, and a restarted voter saves its state again before it votes, so neither has this fault.

**Cost.** While the sync of a log fails, the ledger does not open. The page cache is dropped only on Linux.

**Test.** `TestReadOnlyLedgerShowsOnlyDurableEpochs` failed without the fix. Its file system has no page cache, so only the script covers that part.
The script showed the bug on 420af68 in 1 of 1 runs, and on ef5c8d4 in 2 of 2. With the fix, in 2 of 2, `retire` exited 5, the voters certified it after the restart, and later saves succeeded.
