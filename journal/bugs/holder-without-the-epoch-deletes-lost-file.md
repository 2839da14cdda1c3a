# A holder without the lost epoch deleted a lost file before its merge

**Found by** a model that read the deletion guard. A server that had signed a receipt and missed the certificate kept the bytes for one retention period after the recovery, whether or not another server had merged.

**Cause.** Only a server's own abandoned ledger delayed a deletion, and a timer stood for everyone else's.

**Fix.** After a recovery, each server asks every active one until that has once answered that it has no lost history. Orphans, and what an earlier generation has retired, stay until then. The timer remains as the minimum.

| Option | Why not |
|---|---|
| Keep them for good | Failed uploads, and what the lost history has retired, could never be deleted |
| Keep them until the archive has any merge | A longer history may still be unmerged, and a recovery that lost nothing has no merge |
| A flag in the attestation | It changes a signed format, and an offline server has none |

**Tests.** `TestLostUploadStaysWhileAnotherServerMayMergeIt`, `TestMergeIsPendingUntilEveryServerHasAnsweredWithoutALostHistory`.

**Cost.** One call for each pair of servers after a recovery, at ten a minute by default. A server that is gone, not upgraded or lying keeps those bytes and their pins on all others until it is removed.
Retirements and purges of the current generation do not wait for it.
