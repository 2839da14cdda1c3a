# Reading past silent servers

Superseded by [scheduler.md](scheduler.md).

**Problem.** A paused or partitioned server neither answers nor refuses. The [independent check](promise-check.md) found
reads that timed out although a holder was reachable, a file on unlisted servers that nobody could read, and, in a later
run, clients that stayed down for 40 to 60 s after a 5 s power loss of all servers.

**Method.** `mirrormesh-testnet up --operators 20 --servers 60 --shard-bits 8`, 2,000 files with a median of 5 KiB, on 6 cores
of a 32-vCPU EPYC that other jobs shared. The faults are `fault pause` and `fault kill`. The library's load is
`mirrormesh-testnet load --timeout 10s`. A file counts as reachable if it was on the disk of a running server before the
fault. "Cluster" figures are the checker's: 306 servers in three sites, 20,000 reads/s. Most figures are single runs.

## Causes, and what each change gains

The changes landed in groups, so the third column gives the test or the run that isolates one, where there is any.

| Cause in 0422538 | Change | Effect |
|---|---|---|
| A read whose known holders were all silent waited 12.5 s before it asked for others | It fetches candidates when the last one is late: a server's current list in the library; claimants, their siblings, repairers and the best ranks in a gateway | A holder map with only paused holders: timeout at 10 s before, read after |
| Without hedge budget, each silent mirror cost 8 hedge delays, which is 1.9 s at a 120 ms round trip | Beside a silent mirror the delay is short and free, and each wave doubles. So does a wave after 404s and refusals | 23 silent mirrors at a delay of 250 ms: 46 s by calculation, about 3 s measured |
| Nobody asked a server outside the listed ones | A search of all members, shared by the reads of an object and limited to 100 requests a second | A file on 1 of 40 servers: 404 from all before, read after. 20 reads of a lost file cost an unlisted server one request |
| A lookup added one server every 3 s, and stopped after 32 | One lookup of a client at a time doubles its calls until it has asked all; the others take its result | A cold `get` with 85% paused: p90 of 13 to 20 s before, 1.4 to 1.7 s after |
| A busy or "retired" answer took effect only after the silent mirrors had timed out | The race repeats the first, and returns the second for a check of the manifest | Tests only |
| A gateway repeated the whole read after a failed cache fill | It returns the first error | Half the requests and half the wait |
| Each waiting read held a socket to each silent mirror, until the process had none | Unanswered connections are bounded per mirror and per process | 85% paused: 55 failed reads of reachable files without it, 0 with it |
| When an outage ended, every waiting read asked all its mirrors | A silent mirror gets 2 requests, and other reads wait for their answer | All paused for 6 s at 6,000 reads/s: 38,254 failed without it, 2 with it |
| Each read dialed and polled a mesh that was down | A repeated refusal is cached for 250 ms, and "nobody answers" for 1 s | All killed for 6 s: client CPU falls from 5.9 to 2.3 cores |
| A backlog admitted reads just before their deadline | After 4 s the queue admits the newest first, and a quarter as many while timers fire 100 ms late | Below |

Silent means that requests stayed unanswered for 1 s and 4 hedge delays, and the mirror sent nothing at all in that time.

## Results

51 of the 60 servers are paused, so about a quarter of the files are unreachable. The table counts reads of the others.
Each entry is one run with its own choice of servers; the old and the new runs are on different meshes.

| | Load | 0422538: failed | p99 | 7ca41bc: failed | p99 |
|---|---|---|---|---|---|
| Library | 500/s, about 9,000 reads | 1, 141, 9, 951 | 0.1, 10, 0.1, 10 s | 0, 0, 0 | 7.6, 8.0, 7.4 ms |
| Plain HTTP through a server | 100/s, about 1,500 reads | 0, 164 | 0.1, 10 s | 0, 0, 0 | 0.1, 0.8, 1.1 s |
| A cold `get`, 20 s timeout | 30 reads | 0, 2, 0, 0 | 15, 20, 19, 20 s | 0, 0, 0 | 1.8, 1.8, 1.7 s |

| All 60 servers for 6 s, 6,000 reads/s | 0422538: failed | 7ca41bc: failed |
|---|---|---|
| Paused | 28,315, without descriptors | 0 |
| Killed | 46,626, until 12 s after the restart | 36,119, until 2 s after it |

On the cluster, the partition with sides of 15% failed 4,374 generated reads at 0422538 and none at 5aa9d8f.

The warm path, alternating old and new: `BenchmarkWarmResolveAndRead` takes 141, 151 and 134 µs before and 135, 118 and 122 µs
after, with 40 allocations in both. At 10,000 reads/s the median is 0.41 to 0.48 ms in both, and the p99 is noise on this
machine: 417, 4.7 and 6.1 ms before, and 4.6, 2.7 and 46 ms after. `BenchmarkHedgeDelay` sent 2.1% extra requests before and 1.8% at 19cc106.

## Wrong guesses

- **Asking widely is free when the servers are silent.** It costs descriptors. The first version (40618a2) failed 55 reads of
  reachable files in a run where the old code failed one, because reads of unreachable files used all 20,000.
- **Waiting at a gate is cheap.** With sockets bounded (3962d49), each read still had a goroutine for each mirror, and all
  of them sent when the servers resumed. That was worse than running out of descriptors.
- **One late request is evidence of silence.** Until 5aa9d8f, a mirror that had been overtaken once justified free, doubling
  hedges. A cold client on a distant link finds every mirror late: one generator of the cluster failed 272,702 reads in a
  partition where all three had failed 4,374, and a cold 8 MiB read sent 56 requests instead of 13. Loopback showed neither.
- **The latency window needs no filter.** Requests that resumed mirrors answer are now left out, because a gateway waited
  2 s for each silent holder after an earlier pause. Its p99 fell from 3.3 and 4.0 s to 1.5 and 1.6 s, so that was not the
  only cause. A run with tracing did not reproduce the rest.
- **32 undecided servers are enough to remember.** On a loaded machine, the holder counted as silent when its search ended, and
  was not among the 32. Another segment of the read then never asked it. A failed search now keeps them all.
- **A directory needs no check, because bytes are verified.** One server could point a search at any URL. It now asks only members.

## Overload

The client ran on one core, with sleeps of 2, 90 or 120 ms patched into each dial and request. The runs vary widely: the core's
sibling thread was shared.

| Failed reads | Cold start, 5,000/s | Cold start, 6,500/s | All killed for 6 s, 4,000/s |
|---|---|---|---|
| 0422538 | 0, 0, 0 | 26,792 | 64,438, still failing at the end |
| Hedges on suspicion (f0a2f29) | 135 | | |
| Oldest first, except near the deadline (5aa9d8f) | 0, 0, 0 | 59 | 59,310, still failing at the end |
| The same, and no new connections while starved | 0, 0 | 4,137 | |
| Newest first after 0.5 s | 88 | 12,114 | 38,396 |
| Newest first after 4 s, at full capacity | | 19,696 | 88,573 |
| Newest first after 4 s (chosen) | 0 | 8,539 | 43,750, none from 10 s after the restart |

Oldest first is better for a burst that ends within the deadline. The choice follows the cluster, where 5aa9d8f still needed 47
and 68 s after a power loss. About 26,000 reads of the last column fall within the outage.
[outage-recovery.md](outage-recovery.md) has the causes that were found later.

## Not built

| Option | Why not |
|---|---|
| Fail at once if all holders are silent | A pause of a few seconds would fail reads that now wait it out |
| Let a server search for the library | One search would serve all readers, but a reader would depend on that server's honesty. Each client process may instead send each server one request in 10 s for a lost file |
| Charge a gateway's buffer budget at the first byte | Written and removed: waiting reads no longer used it up, but nothing bounded the first segments of large reads |

## Remaining weakness

- Reads of unreachable files use up the search rate. A file that only a search finds can then fail, with an error that says so.
- A gateway with 256 reads of 1 MiB that wait for silent holders answers 503 to further reads from holders.
- A mirror that sends a header and then stalls postpones the search by the stall timeout.
- With 600 ms to the first byte, a cold 8 MiB read transferred 4.7 times its size. [cold-hedging.md](cold-hedging.md) has the later fix.
- The kill case of the benchmark (worst p99 254 ms at 600 servers) is unexplained. At 60 servers, killing 6 leaves the p99 below
  10 ms in both versions, and restarting them on the same cores raises it to 118 and 247 ms.

## Two failures of the soak of 4d35f79

Both runs ([promise-check.md](promise-check.md), [soak.md](soak.md)) required that no generated read fails outside the outage of all servers. fd5c050 has both changes.

| Observation | Cause, inferred from the records | Change | Its own gain |
|---|---|---|---|
| 3,254 reads of cold clients timed out in the 4 s after a partition healed | The first reads waited about 4 s, probably for the poll that a stale epoch requires. The backlog then drained at a rate that would have met every deadline. But the queue had turned to newest first: the median read of second 2 ended at 10.2 s, and that of second 6 at 8.4 s | Arrival order holds until the oldest caller is within 2 s of its deadline. Newest first follows as before | In virtual time, after a 6 s stall with a capacity of 1.5 times the load: 2,640 expired reads before, 0 after. At half the capacity, at most 200 expire in progress |
| One read timed out after 404s from at least 12 servers, while 8 others had the file | The client's search asked the servers in the order of a map. Its second batch waits for the rate limit | It asks them in the order of placement, as a server's search does | A unit test of the order. Not timed |

Not chosen: ending the wait for the poll. It is what keeps a reader from three lagging servers' retired bytes.
5aa9d8f also kept the order near the deadline, and recovered slowly from a power loss. That case now belongs to the [circuit breaker](outage-recovery.md).

### Still open after fd5c050

The repeat on separate machines had no timeout where the first run had 3,254, but 1,066 where it had 3: cold clients, 3 s after a partition with small sides healed. One run each
does not show how much of either difference is due to the change.

- Every server machine reached 96 to 99% of its 4 cores within 12 s. The client machine with 1,063 of the timeouts was at 59 to 87%.
- In the recorded errors, 16 of 20 answers of 404 and 11 of 18 unanswered requests went to the 3 machines of one small side, which had 18% of the servers.

So a client probably took its holder map and its lookups from a server of that side. Such a server still lists the other sides as unverified, and marks the extension of its window as
likely holders although they have not copied the file yet. The client then sends its whole load to a few machines, and keeps that map for 20 s.

Not built, because it could not be tested at that size any more: a client that gets a map with fewer than half of the members asks a server outside that map, keeps the larger one, and moves its lookups there.
