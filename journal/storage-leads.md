# Suspected storage bugs without a script

Testers, all models, read these from the code.

| Lead | Result | Test, seen to fail without the change |
|---|---|---|
| An old ledger beside newer objects deletes bytes that were purged and published again | The collector and the scrub ran before the catch-up. Nothing retired or purged is deleted until the ledger has caught up | `TestLedgerThatHasNotCaughtUpDeletesNothing` |
| Restoring only `objects` counts adopted links as real copies | Confirmed. Every scan checks for links, at one more system call for each file, and the flag is saved | `TestLinkThatNoSettingNamesIsNoOwnCopy` |
| `drain` ignores restorable versions, and files whose `stat` fails | Fixed with [the receipts](drain-ignores-receipts.md). The drain lists directories, and uses no `stat` | `TestDrainWaitsForRestorableVersions` |
| An eviction after a pause uses an old snapshot | Confirmed. A snapshot older than the attestation interval releases nothing | The last step of `TestNothingIsEvictedUntilHoldersCanReportTheirLinks` |
| A read error at the start deletes a pin whose rename was lost | Confirmed. Only a failed checksum deletes it | `TestReadErrorDeletesNoPinWhoseRenameWasLost` |
| Restarts reset the timers of surplus copies and orphans | Not changed. It delays a deletion, and surplus copies still yield to writes | |
| Quarantined copies stay in surplus shards | Confirmed. An eviction deletes them with the rest of their shard | `TestEvictionDeletesQuarantinedCopies` |
