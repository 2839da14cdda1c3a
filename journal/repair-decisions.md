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

## Measured on real processes

A 32-vCPU EPYC shared with other work (load average 300 to 400), default policy, 8,000 files of 453 MB in all (log-normal, median 16 KiB). A random quarter of the servers is
killed with `mirrormesh-testnet fault kill`. Times are from the kill to each job's `repair started` line, so they include detection and queueing. Necessary bytes are those that bring every file
with 4 copies or fewer back to 7. Moved bytes are `mirrormesh_repair_fetched_bytes_total`. One run each, with the data in memory.

| Servers, operators | First start | Median | Last | Moved / necessary | Files at risk after 72 s | Emergency repairs before the kill |
|---|---|---|---|---|---|---|
| 96, 32 | 2.4 s | 17 s | 48 s | 0.93 | 0 | 0 |
| 600, 150 | 3.3 s | 21 s | 50 s | 0.96 | 0 | 0 |

The ratio is below 1 because some shards ended at 5 or 6 copies: a server that first sees a shard after another has lifted it above 4 does not join. The 30-minute rule completes them.

Refilling one server after `mirrormesh-testnet fault wipe`:

| Limit | The limit's own rate | Repair |
|---|---|---|
| 200 Mbit/s on loopback (`tc qdisc ... tbf`), 2 runs | 25 MB/s | 24.2 and 23.9 MB/s |
| The disk: `cp -r` and `sync` of the same files, alternately, 3 runs | 1.14, 1.21, 1.18 s | 2.4, 3.3, 1.9 s |

Against the disk, repair reaches 36% to 62% of a plain copy, short of the goal of 70%. It also checks two hashes, and those runs competed with a 600-server mesh for CPU. With no limit and a load
average of 500 to 850, the same refill took from 6 to 58 s. [separate-machines.md](separate-machines.md) has repair at wide-area round trips.
