# One rule guards every deletion

**Problem.** Model testers lost confirmed files in six ways after a recovery: an expired pin of a failed merge, the pins of an upgraded server, a repeated purge, an eviction on a halted voter,
the deletion of `ledger.backup`, and the release of a ledger whose changes cancelled out. Only retention asked whether an abandoned ledger existed.

| Deletes | Asks |
|---|---|
| Pin expiry, retention in the scrub, restored links, purges, purges ahead of a full ledger, eviction, displacement | `holdings.mayDelete` |
| The release of an abandoned ledger, with its backup and pins | `node.isLedgerRedundant` |
| The deletion of a damaged ledger | `node.mayHaveLostHistory` |
| The replacement of `ledger.backup` | `ledger.releaseBackup` |

Objects and ledgers have separate functions, since the first depends on the second: an object stays for as long as any ledger does.

## Which objects stay

| Option | Result |
|---|---|
| Those that no pin names, as before | Any later upload of the same bytes makes a pin |
| Those that the abandoned ledger names | It needs a readable ledger, and misses a server that has the bytes without the epoch |
| Those of a pin with a skipped epoch, as before, and let such a pin outrank later ones | It misses a restored data directory whose other disks have later saves and no pins |
| Those whose file is older than the recovery | It compares the clocks of two machines, and a move between disks may change the time |
| Everything that is not live, while an abandoned ledger exists and for the retention period after a recovery | Chosen. It needs no state, and replaces the special retention of skipped pins |

Only the last was built. It costs space: failed uploads and expired retirements stay for that time. Their pins stay too, since nothing else would delete those orphans, and count towards the limit of 100,000.
Three tests had required that a later orphan goes at once beside an abandoned ledger or after a recovery. That is the deletion that lost files, so they now require that it goes after the merge or the period.

Purges do not wait 30 days. One of the current generation is later than every lost save, and always applies. An earlier one waits only for an abandoned ledger or a later pin.

A holder without the lost epoch now [waits for the merge](bugs/holder-without-the-epoch-deletes-lost-file.md), however long that takes.
