# What broke on separate machines

[docs/development/scale.md](../docs/development/scale.md) has the hardware, the commands and the current figures. Every figure here is from one run unless it says
otherwise: machine time did not allow three of each. The machines' speeds vary by up to a factor of 2.

## 600 servers on 150 machines, 2 million files

Everything below had passed on loopback and in the simulator.

| What broke | How it showed | Fix |
|---|---|---|
| Bulk change sets livelocked (1faf5da) | No epoch in 4 minutes | ed402cb, 728294e, f0ca4a9. See [bulk-epochs.md](bulk-epochs.md) |
| The publish rate fell from 4,300 to 2,500 files/s at 1 million files | 28% of CPU rechecked pending changes, and 20% was `ScanAdded` | a24c0b7. The whole publish averaged 2,800 |
| One of 8 publishers starved | No certificate for 3 minutes | 39ee008 orders pools by age |
| Lagging servers never caught up | Each import rebuilt the index for 35 s, and ended further behind | fab8374 |
| 8 hosts did not restart after a power loss | Probably the test network's own unsynced state, keys and configurations | dfc5f8c. Not confirmed with another power loss |
| Only 83.1% of reads were on time after a partition without a quorum healed | Per-phase histograms | Below |

A power loss of the whole mesh in mid-publish recovered, and so did a machine that was really lost. The fault run used f8c8e95.
Separately, a publish that started while a whole mesh restarted failed at once, in 1 of 8 runs of the crash test. Its queries now retry for 15 s (85e585e).

## Bulk publish: 200 servers on 50 machines

Four publishers, 400,000 files. A server has half a vCPU.

| State | Files/s | Epochs |
|---|---|---|
| Before | 4,440 | About 15,000 files each |
| Larger block cache, certified changes dropped from pools, up to 16 batches in flight | 2,520 | 5,000 to 25,000 files, up to 11.8 s |
| Also no full check when a large change arrives (chosen) | 6,000 | Mostly 25,000 files, 3.2 to 5.0 s |

The second row is not comparable. It ran under 2,000 reads/s, on a mesh that already had 400,000 files and the surplus shards of a partition, which it kept
up to date by repair. The other two started empty. So the four changes' own gains are unknown. Its profile did show the next cause.

1. **The block cache was empty again.** 11% of a voter's CPU read filter blocks from files. Pebble charges an unflushed large batch to the cache, as it does
   [memtables](ledger-storage.md), and then reads a whole filter for every key. The cache now grows by 24 MiB for 20 s after a large batch (236cb65).
2. **Certified changes stayed in the pools** of later proposers. Being the oldest, they took the room of pending ones. I found this by reading (23c5134).
3. **Four batches in flight cannot fill a set of five.** A fixed 16 would exceed the 45 s timeout on a mesh below 1,800 files/s, so the window is 4 plus the batches
   certified in the last quarter of the timeout (45166da). One publisher then reached 5,280 files/s. It had reached 2,800 on the 150 machines.
4. **Every proposer checked every waiting change,** so a longer queue made each epoch slower. `handleSubmit` took more CPU than checking proposals (1.16 against 0.94 s in 30 s).
   A proposer now screens a large change and checks it in full only to propose it (23c5134). Checking the signature alone would let any member fill pools with replayed
   publications, so the screen also checks the expiry and the first operation. The cost: a member that sees a pending publication can fill its 8 MiB of a pool with copies whose receipts are invalid,
   and the proposer finds that out while it builds.

With 2,000 reads/s and 300,000 files already stored the rate was 4,975. On 48 servers on 12 machines, where each stores four times the share, one publisher reached 2,760 and 2,990.
The rate with 2 million files was not measured again. Not tried: checking a set's changes in parallel, which cannot help while four servers share two vCPUs, and
skipping the commit's index lookup for objects that the check found new (6% of the profile).

## Late reads after a partition

The guesses were a repair storm and a reconnect storm. I split the 50 machines in half for 90 s under 6,000 reads/s, and sampled each machine every 5 s.

| Period | CPU | Repaired objects/s per machine | Late reads |
|---|---|---|---|
| Steady | 16% | 0 | 0 of 276,497 |
| Partition | Up to 61% | Up to 350, then 80 | 3 of 539,323 |
| 30 s after the heal | Up to 90% | About 540 | 1,138 of 179,492 |

Each side sees half of all holders gone, and rightly repairs. Its jobs then stall on shards whose sources are all on the other side. The heal releases
all of them at once, about 15 s before audits show that the repair is no longer needed. CPU use followed the repair rate, and the late reads ended with it. I did not measure reconnects apart from it.

**A wrong guess.** The samples also showed peer traffic at 40 times its usual rate. I blamed the 7 KB proof that answers each resent timeout, and limited it (75fd6b1). The burst stayed.
It was my sampler: a saturated server missed the 2 s timeout of `/metrics`, and its whole counter reappeared as one increase. 24e4375 removed the limit. The same error inflates the 540 above.

| Limit on small fetches | Reads after the heal | Median share of a 20 Mbit/s link |
|---|---|---|
| None (64 at once) | 1,138 late | 71% |
| By fetch delay above each source's minimum, target 10 ms (1429b24) | 543 late | 31%; 39% when all servers used it |
| The same, target 50 ms | Not run: the storm added a median of only 44 ms | 65% |
| By the machine's CPU pressure (82b6404, chosen) | See the next table | Not run. Those machines used about 20% of their CPU |

The link shares are from one loss of a quarter of the servers, with a third of the machines on each setting. I expected delay to be the right signal, since readers wait
in the same queues. But a full link always has a queue, so one threshold cannot both protect the CPU and fill the link.

Two meshes of 48 servers, on 12 machines each, ran at the same time with 200,000 files, 3,000 reads/s and a partition of 70 s:

| | Late reads | Worst 10 s after the heal: p50, p99 | CPU after the heal | Objects repaired |
|---|---|---|---|---|
| No limit | 28 | 24.6, 294 ms | 71% | 285,890 |
| CPU pressure | 0 | 2.7, 136 ms | 47% | 219,365 |

The meshes were not identical: their steady p99 was 88 and 10 ms, and during the partition both had 163 ms. The costs: repair is slower on a machine that
other programs keep busy, and a system without `/proc/pressure/cpu` has no limit. A source's CPU is protected only if the repairer's is busy too.

## Losing servers

512,000 files of 4.6 GB, with the limit by delay. Necessary bytes come from a listing of every disk.

| Loss | Jobs start | Moved / necessary | Result |
|---|---|---|---|
| A quarter of the servers, links of 20 Mbit/s | 3 s to 110 s, queueing included | 3,377 / 3,325 MB | No file below 5 copies after 133 s |
| The largest operator (9 servers), 10% already offline | 2.3 to 12.3 s | 83.3 / 84.0 MB | Queues empty after 60 s |

An operator holds one copy of a file, so losing it alone leaves 6, and nothing moves for 30 minutes.

## 20 million files

Only the time of a sync from nothing grew clearly faster than the manifest: 17 times for 10 times the entries, with 12.5 times the bytes written. I did not profile it. An audit sample
costs in proportion to its shard, so an archive of that size should have more than 14 shard bits.
