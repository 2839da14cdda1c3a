# The cost of an idle server

## Problem

An idle server among 600 may use 25 KB/s and 0.5% of a core. The first measurement was 13.2 KB/s and 1.17%.

## Method

`mirrormesh-testnet up --operators 150 --servers 600`, one small publish, 80 s to settle, then 60 s of each process's scheduler statistics and peer byte
counters, with `perf` on 30 servers. `mirrormesh-testnet benchmark --operators 150 --servers 600 --cases idle` reports the same quantities. The machine
was a 32-vCPU EPYC shared with other work, at load averages of 150 to 450. Contention raises CPU time per operation, by a factor that I could not measure, so the single
changes below were compared on two 48-server meshes that ran at the same time. Each row is one run.

## What the profile showed

I expected signatures: 20 attestations per second. Go's own profiler agreed, giving them and their decoding 22%, but it accounted for only 0.81 of the 1.17%.
`perf` showed half of the time in the kernel, and 194 context switches per second for about 6 events of the protocol.

| Change | Before | After | Context switches per second |
|---|---|---|---|
| Shard sets interned and fewer status reviews (600 servers) | 1.17% | 1.19% | Not counted before |
| Raw system calls on peer sockets (48 servers) | 0.74% | 0.59% | 115 to 74 |
| No ticker in Pebble, and no allocation in the repair planner (48 servers, later) | 0.44% | 0.26% | 80 to 29 |
| **All of them (600 servers)** | **1.17%** | **0.82%** | **194 to 76** |

- The first change removed 5% of the profile, and the total did not show it: noise between runs is larger.
- Any ordinary system call wakes the Go runtime's monitor thread, which then polls every 20 µs while the process is busy. That was 25% of all CPU time. A non-blocking socket
  needs no monitor, so peer links use raw calls.
- Pebble's default compaction scheduler wakes every 100 ms to notice a changed concurrency limit. Ours is constant. The ledger has its own scheduler, without the ticker.

## Result: bytes met, CPU missed

At 600 servers: 13.5 KB/s sent plus received, TLS included (95th percentile 16.4), and 0.82% of a core on the loaded machine. The audits' public reads add 1.6 KB/s each way. A server answers
2.3 samples and 0.24 public reads per second, which bounds the objects that it opens. Disk operations were not counted: the data was in memory.

What remains is flat: the scheduler 19%, the monitor thread 13%, signatures 10%, the auditor's loop 10%, decoding attestations 6%, garbage collection 4%.

Not tried, with the gain that the profile suggests: a decoder written for attestations (5%, and a second definition of the format); cached public key points (1%); exchanges every 3.75 s (about 15%, but see
[gossip](gossip.md) for the delay).

## One phase for the periodic loops

A model did this work and its testing. Idle servers [had become more expensive](background-cpu.md#what-is-left) than at 420af68. Three meshes ran at the same time, at load averages of 55 to 265, and the figures are the scheduler's CPU time of all their servers.

| Cores; context switches a second for a server | 420af68 | 15afe856 | After |
|---|---|---|---|
| 34 servers, 15 to 30 s after a publish | 0.132; 80 | 0.193; 131 | 0.166; 117 |
| 34 servers, two later periods of 30 s | 0.111, 0.104; 72, 73 | 0.161, 0.151; 105, 109 | 0.126, 0.117; 73, 72 |
| 136 servers, 15 to 30 s after a publish | 0.79; 117 | 1.16; 174 | 1.01; 139 |
| 136 servers, three later periods | 0.47, 0.47, 0.42; 118, 92, 86 | 0.73, 0.74, 0.71; 168, 146, 140 | 0.66, 0.63, 0.63; 139, 110, 106 |

"After" also has other changes of that hour. The changes were not timed one by one. This is each one's share of the samples of 34 servers before it:

| Change | Share before |
|---|---|
| Eleven loops wake at multiples of their interval, from one random phase for the process (`wakeup.AfterTick`) | The scheduler and its monitor: 28%. They now take no more samples than at 420af68 with 34 servers, and 5% more with 136 |
| The planner does not plan at each poll while only the grace period of new shards runs | 15%, in the minute after a publish |
| Audits list their shards under one lock, and not at all if no epoch has added a file | 4.6% |
| The incomplete shards are listed without a map lookup for each shard | 1.9% |
| Write access to the prefix directories is checked every 5 minutes, not every 30 s. The top directories still are. This came after the runs of 34 servers | 3.2% |

**The regression is not gone.** With 136 servers, 35 to 50% remain. I expected timers, but about half of the remaining samples are signatures of freshness certificates, and most of the rest is in messages and garbage collection, probably theirs.
Each audit's read as `curl` needs an [instant certificate](../docs/design/freshness.md#sparse-reads), which every voter signs: about 8 a second in that mesh.

| Not built | Why |
|---|---|
| Audits read by epoch, or say that they need no certificate | A cheat could be honest only to those reads |
| No certificate for the addresses of a server's auditors | Readers behind the same address would get marked answers |
| Fewer such reads | Lies on the plain routes would be found later |
