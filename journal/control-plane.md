# The control plane of 600 servers on one machine

## Problem

At 856a56a the main benchmark collapsed at 600 servers: 94% of reads failed, and p50 was 18 s. The servers used 26.5 of 32 cores, and
0.2 of those sent files. The benchmark measures just after 60 servers die and 30 restart as cheats, so it shows the cost of a fault, not of rest.

```sh
mirrormesh-testnet up --dir D --operators 150 --servers 600 --seed 1
mirrormesh-testnet benchmark --dir D --cases mixed
perf record -a -g -e cpu-clock    # meanwhile
```

The machine is a 32-vCPU AMD EPYC with data on tmpfs. Other builds and tests took up to 4 of its cores. Every figure here is one run.

## Roofline

Anything that each server does for each other server costs 540 x 540 times its price, and each process finds its caches cold.

| Work | Floor | Cores |
|---|---|---|
| 18 routine attestations a second, verified and decoded by 540 servers, at 60 us | | 0.6 |
| 135 voters verify two quorums for each of 2 epochs a second, at 5.5 ms | | 3.0 |
| 405 other servers verify a certificate every 10 s | | 0.2 |

So about 4 cores are owed to signatures, and the other 20 were ours.

## Changes

The gain of each is the CPU time of the code that it changed, in cores over the whole machine, in the profile before and after. Profiles are
from the first minute after the faults. While the machine was saturated, freeing CPU let other work grow, so the latency could not be attributed to single changes.

| Change | What it removed | Before | After |
|---|---|---|---|
| 1. Only retractions are flooded above 256 servers; new files and shards are audited in the next round | Pushes: receiving them | 2.3 | 1.2 |
| 2. Shard sets are interned by their encoding | Parsing and encoding a repeated set | 19 us an attestation | 13 us |
| 3. Only the seats of an operator whose servers changed are recomputed | `updateSeats` | 0.61 | 0.21 |
| 4. A claim index survives 15 changed claims | Rebuilding it for a lookup | 0.82 | under 0.13 |
| 5. A healthy shard is settled after 5 holders; window scans are 15 s apart | Repair planning | 1.12 | 0.47 |
| 6. The intersection of unchanged claims is kept | `computeAudited` | 0.66 | 0.10 |
| 7. One early attestation per round, none for failed audits or repairs | Accepting attestations (65 a second before) | 3.1 | 1.6 |
| 8. Rankings are inherited when only servers change | Ranking all shards after each exclusion | 8.3, for 13 s | about 0.1 |
| 9. Imports of an unannounced epoch are spread over 6 s, and exclusions are not announced | All servers importing at once | 4, for 2 s | Not profiled again |
| 10. At most 128 lookups of a client run at once (now 1,024: 128 would cap a distant client at 1,000 a second) | A connection for each waiting read | Not timed alone | |

| After changes | Failed reads | p50 | p99 |
|---|---|---|---|
| None | 94% | 18 s | 35 s |
| 1 to 5, and 10 | 58% | 11 s | 30 s |
| And 6, and the first part of 7 | 20% | 2.6 s | 23 s |
| And 8, and the load generator's fix | 0.04% | 19 ms | 5.8 s |
| And the rest of 7 | 0 | 1.3 s | 4.3 s |
| And [idle priority](background-priority.md) | 0 | 0.9 to 2.7 ms | 15 to 1,136 ms in 4 runs |

The last three rows differ by less than the noise of a saturated machine. [baseline.md](baseline.md) has the runs with change 9, on a quiet machine.

## Wrong guesses

- **I expected signatures to dominate.** The largest single cost was change 8: an exclusion changes the membership root, and the placement table was cached by root.
  Each one cost 80 ms on every server, 43 CPU-seconds in all. A 5 s profile missed it twice. A profile of the whole run, in 5 s buckets, showed it at once.
- **I expected the first change to halve the attestations.** The rate stayed at 65 a second, near the limit of 72 that the rate limiter allows. After 15% of
  the servers fail, 7% of shards need repair, so every server has news every few seconds. Only a lower limit helped.
- **Withdrawing an empty shard was an urgent retraction.** It covers no file, so nobody can be challenged on it.
- **The load generator prolonged every backlog.** Its idle workers waited on one channel. With thousands of them, the garbage collector spent 2.2 cores in `adjustsudogs`, and
  the generators stayed 20 s behind for a minute after the cause had passed. Idle workers are now a bounded stack. This is no gain of the product.

## Price

A returning server is verified later, a new copy counts later, and a silent repairer is replaced after 45 s instead of 15 s. Three
generations of repairers still start within the 2 minutes of the promise. Below 257 servers nothing changes, since the same rules cost a fifth or less there.

## Not done

| Option | Expected gain | Why not |
|---|---|---|
| `curve25519-voi` | 2.2 cores | It is not maintained |
| Our own batch verifier with tables for the voters' keys | 1.5 cores, by counting point additions | Our own cryptography for what decides certification |
| At most one epoch a second | 2.8 cores at this save rate | Saves would take twice as long, to fix a cost that exists only because 135 voters share a machine |
| A hand-written attestation decoder | 0.4 cores | A second definition of the format |

## What is left: the burst of each exclusion

With all of this, a steady minute has p99 4.7 ms, or 6.8 ms in a second run that had one burst. A window with exclusions has 22 to 728 ms. A profile in 1 s buckets showed two bursts.

- **A change of voters** was announced, and its fetches were hedged while their answers waited at idle priority. The hedges verified the same certificates at normal
  priority: 12.5 cores for a second. bd204d0 removes both causes. The runs after it gave 5.6 and 167 ms, so its own gain is within the noise of the next item.
- **The evidence itself** is announced on every link, fetched, verified and synced by 540 servers: about 3 CPU-seconds within 200 ms, mostly in socket calls, which cannot be demoted.
  Pacing it would trade the speed of exclusion for a benchmark, so I left it.

The default window of the benchmark starts 10 s after 30 servers turn into cheats, and so contains a varying number of exclusions. I did not move it. The steady figure uses `--warmup 120s`.
