# Seven replicas, and repair at four

## Problem

A file should have at least 4 holders in distinct operators while a tenth of the servers are offline. Every further copy costs
the archive's whole size again, and every outage that starts a repair costs volunteers' uplink.

## Arithmetic

With `n` copies, each offline with probability `p`, the online count is binomial. The table gives percentages of files.

| Copies | p = 0.1: none online | below 4 | 4 or fewer | p = 0.25: none online | below 4 | 4 or fewer |
|---|---|---|---|---|---|---|
| 4 | 0.01 | 34.4 | 100 | 0.39 | 68.4 | 100 |
| 5 | 0.001 | 8.1 | 41.0 | 0.098 | 36.7 | 76.3 |
| 6 | 0.0001 | 1.6 | 11.4 | 0.024 | 16.9 | 46.6 |
| **7** | **0.00001** | **0.27** | **2.6** | **0.0061** | **7.1** | **24.4** |
| 8 | 0.000001 | 0.043 | 0.50 | 0.0015 | 2.7 | 11.4 |

"4 or fewer" is the share of the archive that is under repair. At 5 or 6 copies, ordinary outages keep 41% or 11% of it there. At 7 it is 2.6%.
An eighth copy costs 14% more disk everywhere, to save repairs that stop by themselves (below).

Files fail by shard. If a quarter of the servers vanish at once and for good, the expected number of shards with no
copy is 16,384 x 0.000061 = 1, or about 120 of 2 million files. Seven copies do not make that event harmless. The table also assumes
independent failures, which is why holders are in distinct operators and prefixes.

## How far an emergency repairs

| Option | Result |
|---|---|
| Replace every offline holder at once | Each outage copies a whole server's data. Rejected on arithmetic: with 20-minute outages and 10% offline, a server fails 7 times a day |
| Repair to 5, just above the threshold | A third of the bytes at first, but the next outage starts again, and one stalled repairer leaves the file at risk. Not built |
| Repair to 7 (chosen) | Two of the three repairers may stall. The copies land on the next ranks, which are the ones that take over after 30 minutes, so none is wasted if the loss is permanent |

## Measured

`go test ./internal/repair -run 'Losing|Churn' -v` runs every server's planner on snapshots that lag by 0 to 10 s.

- A quarter of 80 servers lost: 217 shard copies in the first 2 minutes where 217 were necessary, and 476 of 476 after the 30-minute takeover.
- 10% offline, outages of 20 minutes on average, 96 hours, 224 shard copies at the start. Copies made in each 16 hours: 81, 25, 11, 4, 1, 4.
  Per server that is 54% of its data per day at first, and about 2% per day from the third day. It settles because surplus copies stay: the mesh
  ends at 1.56 times its initial storage. The model adds no files and has no full disks. Both would make surplus copies lapse, and
  traffic would then level off higher.

My first churn test ran 6 simulated hours and gave 8, 0, 24, 1, 4, 10: it passed, but showed nothing. The 96-hour run replaced it.

## Changed since

An emergency now ends at 5 holders, as [the design](../docs/design/repair.md#emergency-repair) states. A stalled repairer leaves no file at risk, since the next one joins.
