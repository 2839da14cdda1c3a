# Repair stalled on nearly full disks

Found by the tester of admitted limits, a model: `admitted/repair-stalls-on-full-disks`. On disks 82% full, one partition left 10 to 49 files below 4 copies, some at 1, while about 100 had 5 or 6.

**Causes.** Full servers were never repairers. A fifth copy kept its space until 7 holders were visible. And a full server lost its rank as soon as it
was unverified, where others keep it for 30 minutes: each partition or late audit then started routine copies up to 7, which filled further disks.

**Fix.** [Full servers repair](full-server-never-refetches.md) up to the threshold, and keep their rank like any other. A server that lacks the space for a required copy
displaces unassigned shards that 4 better-ranked operators have own, audited copies of. It retracts them, and deletes each once those 4 have attested again.

**Why no file falls below 4.** Of all servers that displace a file, the best-ranked relied on 4 that rank above it, and so do not. That needs no fresh view.
If rankings differ during a change of membership, the later attestations cover it: the last to retract sees the other retractions.

| Version | Files below 4 copies here | In the [second partition](second-partition-leaves-three-holders.md) |
|---|---|---|
| 420af68, as the tester reports | 10 to 49 | 135 and 143 |
| Full repairers and displacement | 2 | 13 |
| Also, a full server keeps its rank | 2, 0, 0 and 0 | 0 in 4 runs |

The machine was loaded. `TestPartitionsLeaveNoExtraHoldersAndBlockNoSave` passed unchanged in two series of 24 runs, 4 at a time, at load averages of 37 to 261 on 32 cores.
420af68 was not run beside it.

**Tests.** `TestDisplacementNeverGoesBelowTheThreshold` simulates 300 meshes that decide by snapshots of random age, and fails when the rank condition is removed.
`TestFullServersDisplaceSurplusCopiesAndTakeNoFileBelowTheThreshold` counts the files of 6 processes that decide at once, one of which is paused (97 files below 4 copies, then 84, and none fell).
`TestShortAbsenceOfAFullHolderMovesNothing` was seen to fail at 420af68. `TestDisplacementDeletesOnlyRetractedAndSafeObjects` covers the store.

**Open.** The script showed 2 files at 3 copies in 1 of 4 runs; its control passes. The only server of that side with space already held them. I infer that the others had nothing left to displace.
That needs a copy to move between servers, which was not built.

**Cost.** A displaced file stays at 4 holders until space returns. A full server that is lost is replaced after 30 minutes, unless its shards are at 4 holders.
