# Histories and leads of the last core testers

## Recorded histories

The fourth core tester, a model, checked five histories at ef5c8d4 with its own checker: 289 faults, 10,728 writes, 301,542 HTTP reads and 18,673 read commands. It found no loss, fork or wrong answer.
"No file is at risk" failed in the four runs that settled for 30 s, and passed in the one with 120 s. One `audit_loss` came during injected system call errors.

## Leads

The core, operations, client and saving testers, all models, read these from the code unless a row says otherwise. The saving fixer, a model, added the second column, also by reading. None was reproduced or fixed.

| Lead | Assessment |
|---|---|
| `hasLaterBackup` takes a read error for "no later epoch", so the backup is overwritten | It needs a backup that is later than the ledger, the anchor and every peer. Keeping an unreadable file would end all further backups |
| One damaged page in the last record of `ledger.backup` fails the import; no earlier epoch is tried | |
| After `rsync` has replaced `ledger.backup`, the server appends to an unlinked file. The ledger's log has the same risk | |
| After a restore, a failed write of the import creates the `.emptied` marker, so that the server saves nothing (seen) | |
| A failed unlock of `volume.lock` leaves "another mirrormesh process is using it" until a restart (seen) | |
| `linkLostFile` ignores errors, and the report is not repeated. Pins may also expire before the report, on a mirror that returns after 17 hours | The report then lists the save without its bytes. Failing instead would leave a file system without hard links with no report |
| `lost-changes.json` lists no lost purge of a version that was retired before the backup | |
| After a recovery, two certificates of one epoch and round are a vote conflict against each signer. Whoever kept a lost one may suspend all voters but one | The certified rule accepts that conflict. Each operator would rotate its server's key |
| After a recovery that lost a change of voters, a member can name an offline server as the holder of that history, which stops saving | |
| A voter without data and anchor that imports a lost history has a later epoch than the recovered mirrors, so the manual's wait for "their epoch" misleads | |
| [A sole voter's unanchored epoch](bugs/full-sole-voter-anchors-no-confirmed-epoch.md), with a failed `fsync` or an epoch that moves the vote | |
| Writes of `.restored` and `.conflict` ignore errors | |
| Without `HOME` there is no pending log and no warning. A new `.pending` directory is not synced in its parent | [Intents](bugs/abandoned-change-undoes-publish.md#intents) find those changes too |
| A reservation ends if another publisher makes the update's first change, or after 1,000 epochs | The update can then exit 5 |
| A refused precondition leaves a pending record, so that machine's next command cancels | It costs one epoch |

Two other leads are fixed: an [unread backup](bugs/unread-backup-is-never-retried.md), and a remedy of `/readyz` that omitted the restart.
