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

**Cost.** A displaced file stays at 4 holders until space returns. A full server that is lost is replaced after 30 minutes, unless its shards are at 4 holders.

## The remaining stalls

The script still showed in 2 of 18 runs. A build that logged each server's copies by holder count, rank and pin gave these causes:

1. **Pins.** Uploads pin a file on its 7 best-ranked servers until the receipt expires. In both stalls that were captured with pins, the servers that lacked the file had about 30 spare copies, all pinned.
   Free space and unpinned spare copies were only on servers that already held it.
2. **Assigned copies were never displaced.** The pins hide this in the script. It was the first guess, and shows once the pins are deleted.

**Fix of 1.** A holder of the stalled shard fetches other shards that a blocked repairer holds unpinned, and that repairer displaces them.

**Fix of 2.** Any copy with 4 other own, audited holders may be displaced. The ranks now set only the order, so safety rests on the later attestations.
An attestation is dated before its inventory is read. Of the servers that retract, the one with the latest timestamp therefore counts none of the others.
That holds for any clock offsets, unless a server's own clock steps back by over 10 s just before it retracts. Two retractions at once can leave 3 claims for a moment, and 5 copies.
That [was a regression](displacement-retracts-every-holder.md), so the 4 holders must rank better again. Assigned copies are still displaced. The table predates that change.

| Build | Runs of the unchanged script that stalled |
|---|---|
| Assigned copies are displaced, and pinned shards are not retracted | 1 of 13 |
| Also one transfer of one shard, outside the best 4 ranks | 1 of 8. The stalled shard had two files |
| Several shards in a transfer | 1 of 12. Ranks 5 to 7 are pinned too |
| Ranks past 7 first | 1 of 13 |
| A consumed transfer is repeated | 1 of 40 |

These samples are too small to separate the rates, and the load average ranged from 50 to 1,200 on 32 cores. The stalls differ, though: the first three left 13 to 16 slots free on a holder, and the last two none.
With disks 85% full and the pins deleted, the old build left 24, 38 and 21 files below 4 copies, and the first of these builds none in 3 runs. With the pins, 85% stalled in every run: 18 to 44 files before, and 16 to 56 with builds up to the second.

**Tests**, each seen to fail with its rule removed: `TestServerWithoutSpaceDisplacesAnAssignedCopyForARepair`, `TestShardIsRetractedOnlyIfUnpinnedAndFourHoldersAttestAgain`, `TestHolderCopiesAnotherShardToMakeSpaceOnAFullRepairer`
and `TestSimultaneousDisplacementsKeepTheThreshold`, which runs the real displacer on 5 to 7 simulated servers with random pauses, delays and clock offsets.

**Open.** The last stall had 8 files at 3 copies, every disk of that side full, and 40 files with 5 or 6. The placement alone pins about 48 such files on a side, so I infer that
these were pinned. That run had no diagnostic log. Only deleting a pinned copy would help, which breaks the promise that only a purge does: an unexpired receipt can enter another change set,
and auditors then challenge its signer. `TestKnownIssuePinnedCopyMakesNoRoomForARepair` shows it.

A later attempt let the 4 best-ranked holders rely on worse-ranked ones, with both waits for attestations kept. `TestSimultaneousDisplacementsKeepTheThreshold` then fell to 3 claims in its first trial.
Relying only on holders that are not full is no safer, since a server that is not full displaces too. A holder would have to attest that it keeps the shard.
Ending a pin when its file is certified was not built: a receipt names no change set, so it stays valid for another.

**Cost.** A full server may take a shard from 7 holders to 6. If a transfer does not help, each holder has copied up to twice the stalled shard's size, once in 30 minutes.

## Leases

A holder among the 4 best ranks could not displace its copy. It now asks the 4 best-ranked other holders for a lease, by a new peer method, so attestations do not change.

**Why 4 claims remain.** A grant and a retraction exclude each other on the grantor, and the requester retracts within 15 s of asking. The lease lasts 90 s, and a grantor then needs new attestations, which show the retraction.
Holders that granted nothing rank below all grantors, so no grantor relies on them. The deletion still waits for later attestations, which covers a pause between the last check and the retraction.

| Real processes | Before | After |
|---|---|---|
| 5 servers, of which 2 have room for one file: runs in which another file stayed at 3 copies | 2 of 4 | 0 of 4 |
| The script at 85%, with the pins deleted: runs that stalled | 0 of 3 | 0 of 3 |
| The unchanged script: runs that stalled | 1 of 23 | 0 of 13 |
| `storage-review/displacement-retracts-every-holder`: files that fell below 4 | 0 | 0 of 42 |

No file fell below 4 copies in the first two rows. `TestPartitionsLeaveNoExtraHoldersAndBlockNoSave` passed unchanged in two series of 24 runs, the second after the last change to the storage. They ran 4 at a time with `-race`, at load averages of about 30 to 80.

**Tests.** `TestExactlyOneOfFiveHoldersDisplacesWhateverTheirRanks`, `TestBestRankedCopyStaysWithoutFourUnexpiredLeases`, `TestLeaseIsGrantedOnlyToABestRankedHolderAndExpires`, `TestDisplacementsKeepTheThresholdWhileLeasesExpire`
and `TestTransferMakesSpaceOnABestRankedHolder` each failed with one rule removed. `TestSimultaneousDisplacementsKeepTheThreshold` ended every claim at its selection, and now does so only where no lease is needed, as in all its earlier cases.
`TestServerWithoutSpaceDisplacesAnAssignedCopyForARepair` timed out at 8c0cff3 too, whenever its publish preceded the displacer's first poll: its peers attested epoch 0. They now attest the ledger's.

**Cost.** A faulty server among a shard's 5 best-ranked holders can renew leases, and so keep the others from displacing that shard.

## Pins

A model of the script's placement counted what each side needs: 4 copies of each file, or all of its pinned ones. That exceeded the side's quotas in 11 of 1,500 trials.

**No fix can exist:** such a side can reach 4 copies only by deleting a pinned object, which the design promises that only a purge does. Nor can the pin end early. In one execution the publisher has discarded its receipt.
In another, a second `publish` of the same bytes holds the identical receipt and submits it later. The signer cannot tell them apart, and in the second, auditors would fail it for a false receipt. Revoking the receipt needs a quorum, and repair may need none.
Fewer pins for each upload would make it rarer, and were not tried.

### Releasing the pin of a certified upload

A later build released each pin whose objects were all live, before a displacement. `TestKnownIssuePinnedCopyMakesNoRoomForARepair` then passed. But the ledger accepted the same receipt for a second path after the deletion,
so that save counted a copy that did not exist. `TestReceiptOfACertifiedUploadCanSaveAnotherPath` failed with that build, which was not kept.

These variants were argued, and not built:

- **After a cancellation.** It expires publications, and no receipt. A new publication may carry the old receipts.
- **Voters refuse a used receipt.** The rules accept it, so a quorum of voters of an earlier build would still certify it, and a holder cannot tell what they run.
  A voter that imported its ledger has not seen the earlier change sets either. It takes a certified rule, and so a new format.
