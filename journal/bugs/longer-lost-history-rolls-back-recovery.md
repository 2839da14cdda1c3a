# A longer lost history undid a recovery

**Found by** the ledger tester, a model: `ledger-review/longer-lost-history-rolls-back-recovery`. A mirror returned with epoch 25 to a recovered archive at epoch 11. Five saved files became 404, and a retired one 200.

**Cause.** An import abandoned the ledger for any higher epoch of the same voters that did not descend from it.

**Fix.** A server refuses a history that ended before its recovery, once files have changed since. The holder leaves that history when it has a later-dated certificate of the same voters,
and more than f of them answer that they refuse it. It checks that before its first answer, so that no client caches the higher epoch. Its lost saves are listed.
An anchor directory that cannot be written no longer counts as a recovery.

By reading, a slow fetch also let reads consult a next epoch with another parent. It now compares the parent.

| Rejected, by reading | Why |
|---|---|
| Refuse after any epoch | After only empty epochs, following the mirror restores saves and loses none |
| Refuse only the import | Reads would still consult the lost epoch through `NewerEpoch` |
| The holder leaves for any later-dated certificate | The voters may be importing its history, and both would be abandoned |
| A certified mark of the recovery | It changes the format, and older archives would lack it |

**Tests.** `TestReturningServerUndoesNoSaveOfARecovery`, `TestServerLeavesALongerHistoryOnlyIfEveryQuorumRefusesIt` and `TestReadsConsultNoNextEpochWithAnotherParent` each failed without their part.
In the script all servers end at epoch 11.

**Cost.** Not timed. A refusal reads one certificate for each epoch since the last change of a file. A peer that names a false header can delay a start by about 2 s for each poll in its first 5 s.

**Limits, by reading.** A recovery that has changed only members still yields, and so do voters of earlier releases. A holder of an earlier release stays until the archive passes its epoch.
A holder that reaches no peer at its start serves its history until it does, and [a client can cache that](client-cache-keeps-fork.md).
