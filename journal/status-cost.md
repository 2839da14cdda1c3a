# The cost of a status request in a partition

**Problem.** The first attempt of a [soak](soak.md) on one machine saturated its CPU in a partition with small sides, and violated P4. In profiles of
6 servers, 52% of the CPU was `/v1/status`, which the recorders polled 1.3 times a second. It counts the holders of every shard, at most every 1.9 s. When
too few of a shard's 14 best-ranked servers are verified, its window extends to 56, and only rankings of 14 were cached. So each count ranked all 16,384 shards again.
It held the planner's lock meanwhile, so that any poller, or an open dashboard, delayed repair just when repair was needed.

`go test ./internal/repair -run - -bench Partition -cpu 1`, 600 servers, old and new alternating, three runs on a loaded machine, in ms:

| Reachable servers | Count, before | Count, with rankings of 56 cached | One plan, before | After |
|---|---|---|---|---|
| 90% | 8.3, 8.3, 8.2 | 8.5, 9.3, 9.5 | Under 1 | Under 1 |
| 50% | 102, 97, 117 | 16, 16, 17 | 0.7, 0.7, 0.8 | 1.0, 0.9, 0.7 |
| 15% | 265, 219, 212 | 21, 21, 15 | 6.9, 7.9, 6.2 | 6.2, 6.9, 6.5 |

A plan gains nothing, because the planner already keeps its windows until the usable servers change. The second cache fills only for shards whose window extends, takes at most
1.8 MB, and survives an exclusion like the first. Filling it costs one old count. The window is now a slice of it, which ended 28 MB of allocation for each count.

| Not chosen | Why |
|---|---|
| Keep a count for 20 times as long as it took | It hides the cost, and `status` would be stalest on a starved server in a partition, when an operator needs it |
| Cache 56 ranks for every shard | Four times the memory and more start-up time, for every client too, to serve a rare state |
| Count outside the planner's lock | The count reads the planner's timers. At 20 ms in 1.9 s the lock is free 99% of the time |
