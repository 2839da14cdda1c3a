# Read latency at 20,000 reads a second

Target: p99 5 ms and p99.9 25 ms, with 600 servers of 150 operators on one 32-core machine. This entry covers the first attempt, which met it at 60 servers and
collapsed at 600. The figures are from an otherwise idle 32-vCPU AMD EPYC virtual machine with data on tmpfs, and nearly all are
single runs. The load is 64 independent clients, 10,000 files (mean read 57 KiB, 1.18 GB/s), half by path and half by hash, 10% of
servers offline and changing, 5% cheating, and two saves a second:

```sh
mirrormesh-testnet up --dir D --operators 150 --servers 600
mirrormesh-testnet benchmark --dir D --cases mixed --files 10000 --warmup 30s --duration 15s
```

## Roofline

| Work | Floor | Cores |
|---|---|---|
| Verify 1.18 GB/s at 4.6 GB/s | 13 us a read | 0.3 |
| Serve 64 KiB as nginx does, and receive it at the same cost | 74 us a read | 1.5 |
| 540 servers each verify 18 routine attestations a second, at 100 us | | 1.0 |
| 540 servers each verify 2 certificates a second, at 5.1 ms | | 5.5 |

The reads fit many times over, and the p99 file (520 KiB) needs well under 1 ms. The last row is the problem: it arrives at all
servers at once, 2.75 CPU-seconds or 86 ms of the whole machine, twice a second. The roofline also missed the largest cost of a
read. Each of 600 servers is idle between requests, and waking a thread in this virtual machine costs more than the request: 32% of server
samples were in `finish_task_switch`, and 18% in the serving handler.

## Measurements

| Commit | Servers | p50 | p99 | p99.9 | Failed | CPU a read, server + client |
|---|---|---|---|---|---|---|
| a1dca52, just before the baseline | 60 | 3.4 ms | 431 ms | 881 ms | 0 | 598 + 423 us |
| The same without saves | 60 | 1.7 ms | 93 ms | 235 ms | 0 | 543 + 464 us |
| d951a74: changes 1 to 4 | 60 | 0.65 ms | 2.8 ms | 5.3 ms | 0 | 222 + 332 us |
| 0b8317c: change 5 | 60 | 0.61 ms | 2.6 ms | 5.0 ms | 0 | 210 + 311 us |
| a1dca52 | 600 | 10.7 s | 17 s | 21 s | 89% | servers use 29 cores |
| d951a74 | 600 | 3.3 s | 11 s | 16 s | 2% | 24 + 7 cores |
| 0b8317c | 600 | 10.6 s | 23 s | 24 s | 58% | 25 + 6 cores |
| fdbe730: change 6; first pass, 5,000 reads/s | 600 | 2.8 ms | 181 ms | 523 ms | 0 | 21 + 2 cores |
| The same mesh, second pass, a save every 5 s | 600 | 3.1 ms | 2,049 ms | 2,686 ms | 0 | 21 + 6 cores |
| The same mesh, third pass | 600 | 1.1 ms | 64 ms | 96 ms | 0 | 17 + 6 cores |
| fdbe730 with `--env GOMAXPROCS=1`, third pass | 600 | 0.93 ms | 42 ms | 106 ms | 0 | 16 + 6 cores |

Every server CPU figure includes audits, gossip and epochs. The host delayed the machine's CPUs by 34 to 57 CPU-seconds in the
a1dca52 runs at 60 servers and in the first d951a74 and fdbe730 runs at 600, so those overstate the latency. The rows also contain
changes to the byte path and to gossip that landed in between and have their own entries. **Changes 1 to 4 were not timed apart.**

## Changes

1. **Lookups on the read connections.** A lookup through `net/http` woke several goroutines on each side, and took 19% of server
   CPU against 26% for all reads. Small queries are now a GET on the downloader's pool, on the calling goroutine. Cached leaves are
   indexed by hash, so one lookup answers for about 15 files, by path or by hash.
2. **A hedge budget.** Under overload every lookup was late, so each was sent to further servers on new connections. A client now hedges
   at most one lookup in ten, and concurrent first reads share one certificate.
3. **Add-only epochs are not announced** with 32 voters or more. A non-voter imports them about every 6 s with one certificate, at its own
   moment. This is safe because a server asks its peers before it says "not found". Retirements, replacements and membership changes are still
   pushed. The price: `/v1/epoch` of a non-voter lags by some seconds, and it lacks the roots that it skipped, so a client keeps to the
   server that gave it its root. Afterwards checking quorums took 9% of server CPU, and catching up 3%.
4. **A fault of the benchmark.** The test network gave each server its own session, and Linux's autogroup scheduling shares the CPU between sessions
   first. All load generators together had the weight of one server: they got 0.2 cores while the servers had 18. Servers now get a process
   group instead. This is no gain of the product, and it makes the baseline's latency at 600 servers incomparable.
5. **A long time slice for signature batches**, so that a waking read preempts them (Linux 6.12 or later). `SCHED_IDLE` and `nice` were rejected
   without a trial: a starved thread would stall votes and audits, and hold up the garbage collector of its whole process.
6. **No early audits of new files above 256 servers.** One saved file caused up to 49 early attestations, each verified 540 times.
   New files wait for the next round, as they already did under steady publishing.

## What followed

At fdbe730 the 600 servers still used 20 cores in the first minutes after 60 of them died. [control-plane.md](control-plane.md) cuts that work,
[background-priority.md](background-priority.md) replaces change 5, and [read-cost.md](read-cost.md) cuts the cost of a read.
[baseline.md](baseline.md) compares the result with the baseline.
