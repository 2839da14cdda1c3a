# Repair without storms

## Problem

The rule "repair at 4 audited holders or fewer" fires wrongly when it is applied literally. A new file is audited after up to
30 s (the holder's attestation) + 30 s (an audit) + 30 s (the auditor's attestation) + two gossip delays. That exceeds the 60 s for which receipts count, so
a bulk publish would put all 16,384 shards into emergency repair. A finished repair looks unfinished for as long.

## Options

| Option | Result |
|---|---|
| Exempt a shard for 60 s after its last addition | A continuous publish exempts every shard for ever, and hides real losses |
| A longer grace period | Delays real repairs past the 2-minute promise |
| Count verified servers' claims | A cheat's claim suppresses repair until it is caught |
| Compare with the epoch of 60 s ago; count a verified claim for at most 60 s while audits of that epoch are missing (chosen) | No repair with claims 40 s and audits 100 s behind (`TestBulkPublishCausesNoRepairWhileAuditsLag`). A lost holder has no verified claim, so its loss counts at once |

## Departures from the starting design

- **A full server stays available for the shards that it holds completely.** Otherwise filling up hands over all of its shards, which makes them surplus, which frees
  its space, which takes them back.
- **A stalled repairer is replaced only while the others cannot lift the shard above the threshold.** An attestation may take 10 s to be signed and 11 s to spread, so a 15 s timeout alone
  would replace honest repairers. Work on other shards counts as a start, since a server with 200 shards queued reports only 4. A deadline by size bounds what a false report gains.
- **The window of 14 extends when fewer than 7 in it are usable,** to 56 ranks and then to the same operators' other servers. Without the last step a mesh of 7 operators or fewer could never repair. Without
  the bound, the small side of a partition would try to copy the whole archive.
- **A job takes up to 256 small shards.** An archive of 11,000 files has about one file per shard, and four shards at a time would mean one disk sync per file.
- **An unverified server takes over nothing.** A server that is cut off sees everyone as lost.

## Cost of planning

`go test ./internal/repair -bench Plan`, on a loaded 32-vCPU EPYC. A server plans every 1.9 s.

| Servers | Evaluating every time | Only when the inputs differ | After a server changes state |
|---|---|---|---|
| 24 | 11.9 ms | 0.0008 ms | 14 to 18 ms |
| 600 | 0.71 ms | 0.004 ms | 1.6 to 1.9 ms |
| 2,000 | 0.24 ms | 0.013 ms | 1.0 to 1.2 ms |

I expected large meshes to be the expensive ones. Small ones are: among 24 servers each is ranked for half of all shards. The snapshot's generation
number was no use for skipping plans, because every inventory's epoch advances each minute. Capping epochs at the last one that added a file fixed that.
