# The soak under format 4

A model ran the unchanged soak twice, with seed 30109 and `-soak-tmpfs`, at full size and rate on 32 vCPUs. **Both runs were shortened, and both fail.** No generated read was wrong.
Run A was stopped after 8 minutes, and had profiles taken beside it. Run B was stopped after its 18 minutes of load, before the final reads and the check of resources.

| Failed reads of 2.4 million | A, 9d6753d4 | B, b0c85136 |
|---|---|---|
| In the allowed outage | 179,422 | 117,469 |
| Minutes 0 to 2, outside it | 2,178 | 0 |
| 2 to 4 | 0 | 0 |
| 4 to 6 | 331,426 | 21 |
| 6 to 8 | 603,900 | 11,302 |
| 8 to 18 | Not run | 9,139; 47; 0; 0; 56 |
| vCPUs lost to the host in minutes 4 to 8 | 2.9 | 0.2 |

The last row differs, and each commit ran once, so the table does not measure the fixes alone. None was measured by itself.
The first 6 minutes had failed 170,039 reads outside the outage at 29ef398, and 10 at 420af68.

## Causes found in run A

| Cause | Evidence | Fix |
|---|---|---|
| Beyond half of its limit, the pool kept one idle connection for a mirror. 300 servers fill that half, so concurrent requests to a busy one dialed | 11,000 connections a second; dials and closes were 18% of the generators' CPU time | It closes the least recently used connection |
| Lookups that many reads share, and renewals, queued behind the backlog of pieces | By reading; reads were refused after 8 s in the queue | Lookups go first |
| In a backlog, each read by hash sent its own lookup | 1,004 queries for 1,000 reads in a test | 64 at once, and the cache is tried again after the wait |
| A publish described its epoch after its wait. An outage then left a root of zeros | "One root per epoch" was violated, in A and in a small run, and not in B | Before the wait, with retries |
| Each status request summed the superseded versions of all shards | 2.5% of the servers' CPU time | Running totals |

The first four have a test that was seen to fail without the fix.

## What still fails

- No epoch followed the heal at second 910 in the remaining 160 s, with idle CPUs. After the heal at second 442 the next came near second 560; a partition of 10% began at 504. Neither was traced.
- Cold clients on a saturated machine: all but one of B's 20,565 failures are within 20 s of their start. Some end with "no mirror is known". In A, scans of the shards' health took about 10% of the servers' CPU time in the partition, and the repair plan 5 to 8%.
- A stopped record lacks its faults, so they were reconstructed from the log, which may itself cause violations. B then violates I2 for one `drop-parts-silent` cheat (380 of 2,234 and 251 of 2,232 views), and "offline is unverified" for one server.
- With 72 servers, a server with a corrupt ledger refused one plain read just before it repaired itself. The checker has no exception for that. The response contained a path and a stack trace.

## Wrong guesses

- I first blamed hedges and probes for the new connections. The profile showed that the pool made 86% of the closes.
- I took A's lack of epochs after second 442 for a stall. The saturated test was minutes behind its schedule, and had not healed the partition.
