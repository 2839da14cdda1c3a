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
