# Three fixes that had no repeated run

A model repeated these at c4ecd4c, on one heavily loaded machine with 32 cores. No fault returned. The mesh was a tenth of the [soak's](soak.md), with 50 reads a second instead of 20,000, so this does not replace a soak.

**Method.** 32 servers of 32 operators ran for 38 minutes under the default policy, with 3,000 files and `record --write-duration 5m`. Four became cheats at second 40.
Up to 3 honest servers were killed at a time, and one changed every 50 s. Partitions cut off 7 servers in seconds 330 to 570, and 11 in seconds 700 to 910, each with two of the cheats.

| Earlier fault | Result |
|---|---|
| `receipt-without-claiming` cheats were [verified again](lasting-failures.md) 15 to 17 minutes after the writes | Two were detected after 100 and 160 s, and verified in 0.0% of the later views, until 33 minutes after the writes |
| `outsource` cheats were [verified in 71% of the views](outsourcing.md#the-second-design) | Two were detected after 21 and 31 s, and verified in 0.0% of the later views. Both began with a restart and before the partitions, which is the easy case |
| The race detector [crashed in the gossip tests](intermittent-failures.md), in 1 of 3 runs of the suite | 0 of 40 runs of that package with `-race` failed. The whole suite was not repeated |

`check` reported no violation in 16.2 honest server-hours. No honest server failed for its conduct.
