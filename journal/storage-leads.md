# Suspected storage bugs without a script

Testers, all models, read these from the code.

| Lead | Result | Test, seen to fail without the change |
|---|---|---|
| An old ledger beside newer objects deletes bytes that were purged and published again | The collector and the scrub ran before the catch-up. Nothing retired or purged is deleted until the ledger has caught up | `TestLedgerThatHasNotCaughtUpDeletesNothing` |
| Restoring only `objects` counts adopted links as real copies | Confirmed. Every scan checks for links, at one more system call for each file, and the flag is saved | `TestLinkThatNoSettingNamesIsNoOwnCopy` |
| `drain` ignores restorable versions, and files whose `stat` fails | Fixed with [the receipts](bugs/drain-ignores-receipts.md). The drain lists directories, and uses no `stat` | `TestDrainWaitsForRestorableVersions` |
| An eviction after a pause uses an old snapshot | Confirmed. A snapshot older than the attestation interval releases nothing | The last step of `TestNothingIsEvictedUntilHoldersCanReportTheirLinks` |
| A read error at the start deletes a pin whose rename was lost | Confirmed. Only a failed checksum deletes it | `TestReadErrorDeletesNoPinWhoseRenameWasLost` |
| Restarts reset the timers of surplus copies and orphans | Confirmed, and [fixed](bugs/restart-resets-deletion-timers.md) | See there |
| Quarantined copies stay in surplus shards | Confirmed. An eviction deletes them with the rest of their shard | `TestEvictionDeletesQuarantinedCopies` |
| A quarantined copy that has grown is neither repaired in place nor evicted | Confirmed. It is measured like any other, and truncated after its repair | The case "grown" of `TestDamagedFileIsRepairedWithoutSpaceForASecondCopy` |
| An upload is refused at 0 available bytes although an interrupted one would yield | Confirmed, and fixed | `TestInterruptedUploadYieldsTheLastByteToAnotherUpload` |
| The displacer ignores claimed shards, and shards with an oversized file | Fixed with [the large file](bugs/large-file-blocks-full-server-repair.md). A lost file displaces only while its shard is below 4 holders | `TestSurplusIsDisplacedForAnOversizedFileOnlyIfItThenFits` |
| At format 1, the warning of `drain` names only adopted trees | It names blocks and caps too | |
| Several drains together stop saves | Confirmed, and [fixed](bugs/drains-refuse-needed-receipts.md) | `TestDrainOfAWholeOperatorStopsNoSave` |
| A holder whose cap covers one shard counts as an own copy of all | Confirmed, and [open](bugs/capped-holder-overcounted.md) | `TestKnownIssueCappedHolderCountsForMoreThanItCanSend` |
| A full server that loses `holdings.state` never claims its shards again | Confirmed on 6 processes with 40,000 files: it held 138 of 200 sampled files, and 200 with the fix. A start without that file lists the objects, and a full server claims the complete shards | `TestStoredShardsAreRecoveredWithoutTheStateFileOrAnAssignment` |
| A full server's inventory epoch stops, so its emergency copies do not count | Confirmed, and [open](bugs/lagging-inventory-hides-repaired-copy.md) | See there |
| A draining server does not restore a quarantined file | Confirmed for a deleted one: it fetched nothing. It now fetches what it has lost | `TestDrainingServerFetchesOnlyTheFilesThatItHasLost` |
| `drain` ignores retired files within their 30 days | True, and documented: no server may send a retired file, and a drain deletes nothing. It said that others hold all objects, and now prints how many retired ones remain | `TestDrainCountsRetiredObjectsUntilTheyArePurged` |
| `drain` gives a sole operator wrong advice | [Fixed](bugs/draining-sibling-delays-publish.md) | See there |
| A damaged pin expires without its list, so its uncertified objects stay | True, as read. They cannot be told from the objects of a server with an old ledger, which must be kept | |
| The README allowed the first copies 2 minutes on the link, and the design about 1 | The design is right, and the README now agrees: replacing a silent repairer takes up to 45 s of the 2 minutes. Starting every shard at once would meet the bound only in name, and finish each copy later. Read, not measured | |
| The documented move to another machine omits `anchor` | The manual names it | |
| The runbook's move to a new archive drops old versions | True of `get -r`, as read from the manual. The runbook now says so | |
