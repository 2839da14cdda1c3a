# Bulk downloads

The author and every tester of this work are models. *Quiet* figures are from an otherwise idle machine of 32 cores. *Local* ones are single runs
on a shared machine with a load average of 20 to 250, and only show the order of magnitude. All use `benchmarks/data-sets.sh` and a link of 4 Gbit/s.

## Problem

At e4dcea33, `get -r` took 5.5 to 12.2 s for `large`, 2.9 to 3.3 s for `mixed` and 4.1 to 4.3 s for `chunks` (quiet). There were three causes.

- Each file was a job, a goroutine and a request: 18 CPU-s at the client for 37,000 files.
- A large file had an in-order window of 32 MiB. A holder at 200 ms needs 1.7 s for its first MiB, so no distant one was ever worth asking.
- A server's reported free rate included the reader's own use of it, so a reader should settle near half of each link. I derived that, and did not measure it alone.

## The roofline

The link carries about 490 MB/s. The limits of 2.1, 1.3 and 0.7 s count only that. A new client also needs:

| Step | Seconds |
|---|---|
| The first contact, and a freshness certificate from voters on three continents | 0.13 to 0.2 |
| The first answer of the listing | 0.03 |
| Slow start inside the region, with about 40 connections | 0.15 |
| The last request, and the last sync and rename | 0.1 |

That gives 1.8 s for `mixed` and 1.2 s for `chunks`.

`large` has only 7 holders. With one seed, `eu` had a single one, of 2,000 Mbit/s, and `asia` had three with 3,000 together. The rest must come from other regions.
A new TCP connection from a server with BBR delivered 11 KB × 2^(t/RTT) after its first byte, so 64 connections fill a 2,000 Mbit/s link after 0.7 s from `us`, and after 1.4 s from `asia`.
That seed's limit is therefore about 3.0 s from either region, and 4.7 s from `eu` without distant holders. 3 s needs faster holders in the reader's region.

## Options

| Option | Result |
|---|---|
| Keep a job for each file, and join requests in the transport | Not built. It keeps a goroutine and a timer for each file, and each job would judge its lateness without knowing its position in the response |
| HTTP pipelining of today's requests | Not built. It needs no new route, and audits would cover it. But it has 400 bytes of headers, a write and for repair a signature for each file, and proxies serialize it |
| A POST with thousands of IDs | Not built. It leaves the server's own connection loop, and needs limits on request bodies. 100 IDs fit in a URL, and are already 1 MB of chunks |
| A backlog in front of today's jobs (chosen) | Local: `chunks` 6.6 to 2.5 s and 18.6 to 5.7 CPU-s, without writing; `large` 15.1 to 3.5 s |

A batch of several parts is a job with one candidate. At the line where a job would start a second request, it returns its parts instead. So it has no rules of its own
for silence, refusals or the budget. A part that no holder delivers becomes an ordinary job, which gives the ordinary errors.

## What went wrong on the way

| Version | Symptom | Change |
|---|---|---|
| 6f1f61dc | `chunks` was limited by its feeder, which waited for the scheduler's mutex behind 5,300 batches of 70 KB | New parts go to a list of their own; a batch waits until it is full; reports are for each socket read. Together, local: 590 batches, 6.9 to 3.3 CPU-s |
| 6f1f61dc | The third download of `large` in a minute made it popular, and its pieces went through caches: 5.4 s against 3.1 | Caches only when the holder reports a wait |
| 6f1f61dc | A 2,000 Mbit/s server was measured at 30 MB/s while the reader's own link was full, and then got too few requests to correct that | A backlog ignores measured rates below the stated one |
| 6f1f61dc | Hedges in the middle of a download spent the budget, and the last pieces waited 0.4 s for `oc` | Paid hedges only when no part waits, and then for any response that another holder would beat |
| d0d899a2 | 520 MiB for `chunks` | The list of a holder that was never chosen retained every finished part, and its output: 190 MiB |
| 92286dea | With a full link, 250 to 420 connections. Each was so slow that the emulator's one goroutine became the limit | Below |

## How many requests

The first rule admitted reservations of 3 times the measured rate. Its reservations used the measured round trip, which includes the queue that they cause, and
a small request on a new connection reserved almost nothing. Both admitted more requests when the link was already full.

Quiet, three seeds, at a commit on a branch that was not kept, so the code of the rejected options is lost. The gains are those of a server, and of the link without and with delay.

| Gains | `mixed`, `eu` | `large`, `asia` | `chunks`, `eu` |
|---|---|---|---|
| 2; 3 to 1.5 | 2.41, 2.37, 2.60 | 3.26, 3.36, 3.06 | 1.61, 2.08, 2.04 |
| 1.4; 5 to 1.5 | 2.56, 2.76, 2.81 | 3.31, 3.11, 3.13 | 1.75, 1.90, 2.14 |
| 2; 5 to 2.5 | 2.34, 2.38, 2.93 | 3.12, 3.20, 3.39 | 1.73, 1.91, 1.88 |
| 1.4; 2 to 1.25 | 2.09, 2.29, 2.14 | 3.65, 3.81, 3.31 | 1.55, 2.12, 2.01 |

No gain suits both shapes: `large` needs an early start at distant holders, and `mixed` few connections. I then tried a gain of 1.5 whenever headers were 10 ms above the shortest round trip.
On a loaded machine that collapsed to 7 requests and 70 MB/s, because delay from other causes lowered the measured rate, which lowered the requests.
Distant requests in slow start also took the whole limit for seconds, and left the near holder idle.

The chosen rule keeps the gain constant, and uses delay only to stop opening connections. That cannot collapse. Requests inside the region ignore the others.
Local, alternating, `mixed` from `eu` took 2.08 and 2.10 s against 2.75 and 3.25 s, with 76 connections. Two further faults showed in its traces.

- The last small files waited up to 10 s for a full batch, whose size counted the bytes of a stalled request. That wait now ends after 10 ms.
- Distant holders stopped 0.8 s before the end of `large`, because the rule compared them with the link's peak rate. It now uses the rate of the faster holders.

## Result

[performance.md](../docs/development/performance.md) has the three quiet runs of eef168b6. `chunks` meets its goal. `mixed` is at its roofline from `eu` in two runs, and took 3.11 s in the first, which I did not diagnose.
From `asia` it takes 2.2 to 2.3 s: that region's servers have 3.5 Gbit/s, and the others arrive too late. `large` misses 3 s in every run, at 3.3 to 4.5 s.
Its peak was 69 to 86% of the link in five of six runs, which suggests that the holders were the limit, but I did not record their links for those seeds.
Traces of another seed show what is left: distant requests start 0.18 s after near ones, and 64 connections to one holder bound its slow start.
The last change was not timed alone on a quiet machine, and its seeds differ from those of the sweep, so it may have cost `large` some time.

The warm p99 beside four downloads, and a million files beside the reference load, are not measured: both quiet runs reached my own timeout of 190 s.
On the shared machine, four clients completed `mixed` with the right bytes beside the reference faults, but the reads alone already failed there.

## Other measurements

| Case | Result |
|---|---|
| 100 GB, sparse, from 4 servers on loopback, of which 2 stopped after 10 s; the bytes were discarded | 34 s, with a heap of at most 129 MiB (local) |
| `get -r` of 100,000 files of 25 KB at 1 Gbit/s to ext4, without a route for 305 s | It finished 17 s after the route returned, with 1.6 GiB left, in 183 MiB (local) |
| The same without the outage | 22.0 s, 91% of the link, in 201 MiB (local) |
| `benchmarks/joining-server.sh` on ext4 | 10,200 files/s; rsync without a sync 8,900 (local) |

## After the second regional copy and the congested reader

`FILE_SEED=N benchmarks/data-sets.sh --cases get --repeats 2` on a quiet machine, the commits alternating, in seconds. Placement, the emulation and the scheduler all differ between them.

| | Seed | `large` | `mixed` | `chunks` |
|---|---|---|---|---|
| 242c180e | 7421 | 3.62, 4.96 | 1.78, 1.78 | 1.45, 1.46 |
| 93475b16 | 7421 | 3.28, 3.43 | 1.79, 1.84 | 1.18, 1.37 |
| 242c180e | 7422 | 3.06, 3.13 | 2.24, 3.66 | 1.17, 1.43 |
| 93475b16 | 7422 | 3.38, 4.09 | 1.77, 2.28 | 1.26, 1.85 |
| 242c180e | 7423 | 3.09, 3.39 | 1.94, 3.04 | 1.31, 2.04 |
| 93475b16 | 7423 | 3.58, 3.64 | 1.77, 2.19 | 1.21, 1.29 |

The slowest runs are faster. `large` still misses 3 s in every run, and is slower for two seeds, which was not diagnosed.

## Where the time of a large file goes

`large` took 3.2 to 4.1 s. A temporary trace of every request gave this timeline from `eu`, in seconds. Its holders were one of 2,000 Mbit/s in `eu`,
two with 2,500 together in `us`, and four slow or more distant ones.

| Phase | Before, local | After, quiet | Bound by |
|---|---|---|---|
| First request for bytes | 0.13 to 0.30 | 0.14 to 0.17 | The freshness certificate: 0.13, and 0.25 to 0.45 in about one run of four |
| The link is full | 1.0 to 1.25, or never | 1.0 to 1.1 | The slow start from `us`. Until then only the region sends, at 230 to 290 MB/s |
| 98% have arrived | 2.7 to 3.5 | 2.7 to 2.8 | The link |
| The rest | 0.16 to 0.54 | 0.15 to 0.16 | A few connections that a loss has slowed, and their hedges |
| Sync and exit, in memory | 0.03 | 0.03 | |

**The roofline** of such a seed is 2.75 s: 0.13 for the start, 0.9 s in which 250 MB arrive, and 1.7 s for the rest at 490 MB/s.
The region's caches cannot lower it. They have no bytes of a cold file, so they fetch from the same holders: from the near one over its full link, or from a distant one with the same slow start.

The traces showed four causes. The times are four local runs of each change alone, with seed 9413 and a load average of 35 to 50.

| Cause | Change | Seconds | Connections |
|---|---|---|---|
| | None | 4.63, 3.24, 2.96, 3.38 | 396 |
| The reader's own 56 MiB at the near holder made that report a wait of 250 ms. Pieces of a popular file then went through caches, which fetched from the same holder and took 2.3 s | The reader subtracts its own bytes from the wait | 3.14, 3.34, 3.18, 3.19 | 249 |
| The faster holders' rate was the sum of their reservations, which is low in slow start. And 1 MiB from `oc` took 3.0 s, not the predicted 2.3 | Their stated rates, and a margin of 1.5 | 3.09, 3.01, 3.09, 3.15 | 318 |
| A new connection reserved the rate of its slow start, so 60 opened to a holder at 20 ms | It reserves its later rate, and the link starts at 128 MiB/s | 3.35, 3.41, 3.20, 3.52 | 211 |
| A listing brings no distances, so `oc` counted as 80 ms away, and got 20 pieces | One request until the handshake | 4.13, 2.94, 3.17, 3.05 | 374 |
| | All four, and the choice of later parts that [the mount](mount.md#cold-reads) needs | 2.92, 2.95, 3.13, 2.93 | 131 |

The third is worse alone: it leaves more of the link's limit to holders that are too distant. These changes gained nothing, and were not kept:

| Change | Local seconds | Without it |
|---|---|---|
| A second connection to a near holder for a slow last piece: `needsSecondConnection` for single parts | 2.91 to 3.07 | 2.86 to 3.22 |
| The same for any holder | 3.37 to 3.49 | 3.13 to 3.30 |
| The whole link instead of half as a holder's first rate | 2.92 to 3.05 | 2.92 to 3.13 |
| `initialBulkRate` of 256 MiB/s | 2.87 to 3.08 | The same |
| `linkRateGain` of 2 | 2.99 to 3.03 | 2.95 to 3.08 |

Quiet, b6678335 and 3da135be alternating, seeds 9411 to 9413, with the trace compiled in. The first download of a mesh is that of `data-sets.sh --cases get`.

| | Before | After |
|---|---|---|
| `large`, first | 4.75, 3.01, 4.10 | 3.02, 3.23, 3.07 |
| `large`, second | 3.40, 3.16, 3.63 | 2.88, 2.92, 3.01 |
| `large` from `asia` | 3.78, 3.22, 3.47 | 3.01, 3.24, 3.26 |
| `mixed`, first | 1.90, 1.82, 2.12 | 2.07, 1.82, 1.84 |
| `mixed`, second | 1.94, 1.88, 1.85 | 1.77, 1.78, 1.76 |
| `mixed` from `asia` | 2.01, 2.03, 1.89 | 1.96, 1.91, 1.94 |
| `chunks` | 1.27, 1.34, 1.63 | 1.26, 1.22, 1.28 |
| `large`: CPU seconds; MiB | 6.8 to 12.4; 232 to 289 | 6.1 to 7.0; 167 to 172 |

**What stands in the way.** 3 s leaves 0.25 s above the roofline, and a late certificate or the last pieces can each take that. The first download of an idle mesh is
0.06 to 0.31 s slower than the second, and was not traced. A download could begin before its certificate and check the listing afterwards, which was not built.

## Beside the reference load

`benchmarks/million-files.sh` has both cases. These are single local runs at 1 Gbit/s, with 28 servers and the reference faults.

| Files | Reads | Clients | Link | MiB | Warm p99, alone and beside |
|---|---|---|---|---|---|
| 80,000, to ext4 | 0.3 of the rate | 1 | 96% | 141 | |
| 60,000, to ext4 | All | 1 | 83% | 188 | |
| 80,000, for 8 s | 0.3 of the rate | 4 | 87% | 180 | 424, 420 ms |
| 60,000, for 15 s | All | 4 | 48% | 147 | 282, 369 ms |

- At the full rate, one client had half of its link for 3.5 s, and about 90% afterwards. The busy servers of its region gave the bulk lane little, and `us` sent the largest shares.
- The last row misses the target of 20%. The machine's CPU was 48% busy alone and 83% beside, partly with other work, and the p50 of small reads rose from 24 to 30 ms. So that run does not separate the links from the host.
