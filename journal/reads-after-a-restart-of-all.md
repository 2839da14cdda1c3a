# Reads after a restart of all servers

**Problem.** The p99 of seconds 5 to 15 after a restart was 1.45 and 1.9 s, against a target of 1 s. A third run never recovered.

**Trace,** from the logs and samples of 24 servers in namespaces. Processes started at 0.7 s and had synced gossip at 1.1 s. No peer was ready, so all refused reads until 3.0 s,
in case a later voter dialed them. The queued reads then took 3 s to drain.

| Change | Why | Evidence |
|---|---|---|
| Reads and audits start once five operators know no later epoch | Only votes and deletions need the 2 s. Such an answer is marked | Caught up at a median of 1.4 s instead of 3.0 s, and verified up to 2 s earlier |
| The capacity estimate is at least the best second of the last four | Without idle CPU, pings are late and a stalled sample always looks backlogged. One of 0.7 MB/s between two of 9 set the rate, and refusals kept readers retrying | On 5 starved vCPUs, one run each, side by side: 488 failed reads after the restart instead of 3,414, and a median estimate of 60% of the link instead of 11% |

Together, on 60 servers: 306, 259 and 291 ms. [Performance](../docs/development/performance.md) has all runs. The first change was not timed alone at that size.
The second makes a server notice a slower link after 5 s instead of 1 s, and was not run on a shaped link.

## Options and failures

- Shortening the 2 s for everything was rejected: it is the only protection against restored snapshots of a past quorum. Meshes of up to five operators still wait.
- The peak rate alone as the capacity failed an existing test, with 83% of the demand against 85%. The run on 5 vCPUs used that version. The peak is now a lower bound.
- Without any estimate, on 4 vCPUs, servers refused 201 requests instead of 27,100. Neither run recovered, since the load exceeded the CPUs. The estimate fits the earlier run that never recovered, but that run has no trace.
- 10 to 21 plain reads failed in seconds 5 to 15, because the generator sent them to offline mirrors for 10 s after an event. It now prefers running ones. With 20 servers, 30% of them offline and 30% plain reads, one run each, those failures fell from 35 to 0.
  Right after the restart, 16 and 18 plain reads still got a 503 from a mirror that was fetching the newest epoch.
- Still missed, and not traced: the first epoch after a restart on 4 saturated vCPUs, and server CPU. Most of the latter is idle work, which is half as high again as at 420af68.

## Retries among servers

This is a reading of the code, without a count of requests. Nothing was changed.

| Path | Bound |
|---|---|
| Repair | One fetch for a shard first, and about 32 failures in a step. Then exponential backoff. Failed searches for unclaimed files have a budget |
| A cache fill | Readers share it, and it never causes another. It may search every server, within the scheduler's 4,096 requests in 10 s |
| A plain read | A failed fill may be repeated once as a direct read, and a false 410 repeats a fetch once. Both can double the requests |

A model did the work.
