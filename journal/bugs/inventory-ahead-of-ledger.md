# A saved inventory outlived the history that it described

Found by the core tester and the operations tester, both models (`core/returning-mirror-claims-absent-files`,
`operations/returned-mirror-claims-absent-files`, and `live-backup-stops-repair` of both).

**Symptom.** A mirror that abandoned a lost history counted as an audited holder of a file that it never fetched, and `drain` relied on it.
A server that was restored from a live backup neither scrubbed nor repaired.

**Cause.** `holdings.state` names an epoch by its number. With a ledger behind that number, the server waited for catch-up to supply the epoch,
and then looked only for later files. After a recovery the epoch never comes, or has other files.

**Fix.** Claims that are loaded ahead of the ledger are unconfirmed: the inventory has epoch 0, which covers nothing. Once the ledger has caught up or has
that epoch, the server lowers the claims' epoch to the ledger's, scans every claimed shard, and attests them again. The state is saved at once with a zero
fingerprint, so that a restart after the import still scans. Earlier releases read that as changed directories, and scan too.

| Rejected | Reason |
|---|---|
| A header hash in the state | 420af68 refuses a state with an unknown field, and an import skips the certificate to compare with |
| Dropping the claims | Only assigned shards would be claimed again, and an unassigned one may be the only copy |
| Following the ledger again from epoch 0 | More than 16 lost old files would hold the whole inventory back |

**Other state that can be ahead,** by reading:

| State | Effect |
|---|---|
| `voter/`, `ledger.backup`, damaged ledgers | Already deleted, imported or set aside |
| `pins/` | They last until their epoch, so objects are kept longer and `drain` waits longer |
| `challenges-v1.cbor`, `conduct-v1.cbor` | An audit skips files that the ledger lacks |

**Tests.** `TestStateOfAbandonedHistoryCoversNoAbsentFile` and `TestStateAheadOfCaughtUpLedgerScrubsAndRepairs`, both seen failing without the fix.

**Cost.** A server that fetches its ledger again is no holder until it has looked for each of its files by name and size, and has been audited.
