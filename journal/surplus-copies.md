# Surplus copies are a cache

**Problem.** Each partition made both sides repair to 7, and the copies stayed claimed. A server deleted them only when full, an hour
later. In `TestPartitionsLeaveNoExtraHoldersAndBlockNoSave` (12 processes, 400 files, disks 70% full, intervals divided by 10), one
partition left 9.87 copies of each file on disks with room for 10. After the second, a one-file publish failed.

## Copy less

Planner simulation, 80 servers of 40 operators, 256 shards (`go test ./internal/storage/repair -v -run 'APartition|Quarter|Churn'`):

| Shard copies made | Repair to 7 at once | To 5, the rest after 30 minutes (chosen) |
|---|---|---|
| 5 minutes without 40% of the servers | 560 | 256 |
| 5 minutes without 60% | 1,010 | 544 |
| A quarter lost for good: after 2; 34 minutes | 217; 476 | 85; 476 |
| 96 hours of churn, 24 servers | 126 | 97 |

The cost is up to 30 minutes at 5 holders, which a shard that lost two holders already had. A shard with exactly 4 holders also waits
for a holder that still attests and only answers late. P4 begins below 4, so load alone starts no repair that is not promised.

## Yield sooner

| Option | Result |
|---|---|
| Delete at the retraction | Not built. A challenge on a recent inventory would be an audit loss, and each outage would copy everything again |
| Retract at once, evict on demand after 5 minutes, keep an eighth free | Built. A second partition that followed at once did not bring every file to 4 holders within 2 minutes. I infer the cause: nothing is evictable while 7 holders are not visible, and the retracted copies did not count |
| Also keep a quarter free, and claim a surplus copy again while its shard is at risk (chosen) | Every file has exactly 7 holders 1 s after all servers are verified again. A one-file publish succeeds at once, and a fifth more files after 33 s: the retraction delay is 30 s there |

That inference was incomplete: even the first partition left a file at 3 holders, because fifth copies had filled the disks.

| Fifth copies | Copies of each file after one partition | 4 holders on both sides |
|---|---|---|
| Always | 9.49 | No |
| While a quarter of the space is free | 9.26 | No: one plan queued more than the disk held |
| If a quarter stays free after all of the server's emergencies (chosen) | 8.62 | Yes |

That sum at first included a file that did not fit, which then blocked the fifth copies of other shards again. One or two runs each, on a loaded machine.

**Left.** A second partition within the retraction delay still left a file at 3 holders on these disks.
Eviction needs all of 7 better-ranked holders verified, so with a tenth offline about half of the eighth-ranked copies must wait.

## Adopted links

`drain` reported success when the other three holders were links into one tree, and deleting that tree lost the files
(`TestADrainDoesNotRelyOnAdoptedLinks`).

| Option | Finding |
|---|---|
| Give links no holder credit | Adopting would save nothing |
| Assign further operators | A small mesh has none |
| Ask holders by a peer call | Needs no new format, but a second cache of peer state beside the attestations |
| Attest the linked shards, and let adopters copy their own links when needed (chosen) | No transfer. Needs format 2, so format 1 evicts nothing and `drain` states the condition |
