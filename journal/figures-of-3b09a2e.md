# The figures of 3b09a2e and earlier

These were the measurements in the docs at that commit. "Current" below means that commit. Many were not repeated.

## One machine

The machine is an otherwise idle virtual machine with 32 vCPUs (AMD EPYC, AVX-512) and 125 GB on a shared host, with Linux 6.18 or later and Go 1.26.8.
Traffic is on loopback and data on tmpfs. The runs were made as root, which allows the idle priority; `ulimit -e 20` does the same.
The peers are nginx 1.22.1, Caddy 2.11.2, Kubo 0.40.1 and rclone 1.73.3.

## Verified reads at 20,000 a second

600 server processes of 150 operators, with the default policy, share the machine with 64 clients. 10% of the servers are offline and changing, 5% cheat, and a publisher saves
two files a second. Reads are open loop with Zipf popularity, half by path and half by hash, and every byte is verified. Latency counts from the scheduled time, and a
failed read counts as at least 10 s. [Test network](../docs/development/testnet.md) describes the cases. No run returned a wrong byte or excluded an honest server.

Mixed sizes are log-normal with a median of 16 KiB, up to 8 MiB: a mean read of 57 KiB, and 1.17 GB/s. The target is p99 5 ms and p99.9 25 ms, with no failed read.

| Mixed sizes | Runs | p50 | p99 | p99.9 | Failed | CPU a read, servers + clients |
|---|---|---|---|---|---|---|
| Steady: 60 s, after `--warmup 120s` | 2 | 0.57 and 0.62 ms | 4.7 and **6.8 ms** | 9.5 and **132 ms** | 0 | 811 + 340 us |
| The default window, while cheats are caught | 3 | 0.56, 0.76 and 164 ms | **14, 27 and 2,080 ms** | **105, 137 and 2,917 ms** | 0 | 864 + 307 us |
| The default window, at 60 servers | 3 | 0.58 to 0.65 ms | 3.6, 3.8 and 4.6 ms | 6.9 to 10.6 ms | 0 | 221 + 303 us |

- The benchmark's default window starts 10 s after 30 servers turn into cheats and 60 die. Each exclusion in it makes all servers verify, sync and forward the evidence
  within a fraction of a second. On one machine that delays reads by 100 ms or more, so the p99 depends on how many exclusions fall in the window, and on the host's steal time: 6.2% in the worst run, which overloaded the machine, and at most 1% in the others.
- Servers and clients use 22 to 25 of the 32 vCPUs. About 9 go to votes, gossip and audits, which is 1.7% of a core for each server, and half of that to the saves.
  Over half of the p99 is the load generator's own wait for a CPU. There is little headroom: with a recorder and 2 more busy cores, the p99 is 2 to 3 s.

The other cases are one run each, on a mesh that has run the mixed case.

| Case | Target | 600 servers | 60 servers |
|---|---|---|---|
| 1 MiB files, 21 GB/s | p99 25 ms | **Overloaded: 7 GB/s, 45% failed.** An earlier run reached 16 GB/s with 1% failed | **34 ms**; 7 to 9 ms without cheats |
| Worst 10 s after a further 10% are paused | p99 50 ms, no failed read | 7.0 ms, none failed | 3.1 ms |
| The same, cut off from their peers | The same | 11 ms | 3.1 ms |
| The same, killed | The same | **163 and 293 ms** in two runs, none failed | 4.0 ms |
| Half of the reads on one new file | p99 within twice the normal; no server over 5% | 8.0 ms; 131 servers, at most 1.4% | 2.9 ms; 51 servers, at most 2.3% |
| 4 KiB ranges of 1 MiB files; of a 1 GiB file | The same cost | p99 5.4; 4.9 ms | 2.2; 1.9 ms |
| Each of 20,000 files once, by cold clients | The disk's limit | **10,400 files/s**, limited by CPU; tmpfs alone returns 36,000 | 14,400 of the disk's 16,200 files/s, with 10,000 files on ext4 |

In the kill case, the kernel takes up to half of the machine for 300 ms to tear down the 60 processes.
At 21 GB/s, hashing and copying take 24 vCPUs at 60 servers. With the 9 that the 600 servers need for themselves, that exceeds the machine.
The runs at 60 servers have 10,000 files and last 12 s.

## One server beside its peers

`make benchmark PARTS=serving`. Each server is pinned to 2 cores and loaded by `wrk -t8 -c64` with keep-alive, over 256 files of each size. All use
reno. The bytes of every URL are compared first; under load, every status and the byte count are checked. Median (range) of 3 alternating runs of 2 s.
"Hot" has a 512 MiB cache. "No cache" has `cache.size = 0`, so each request opens its file, and the gateway hashes it; the page cache is warm.

| Reads per server CPU-second | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| mirrormesh, verifying client, hot | 48,625 (46,487-50,125) | 26,373 (26,241-28,934) | 4,711 (4,365-5,440) |
| mirrormesh, verifying client, no cache | 26,603 (23,931-28,276) | 11,992 (11,839-12,873) | 4,497 (3,929-4,621) |
| mirrormesh gateway, hot | 47,495 (43,179-48,029) | 28,527 (26,518-29,539) | 5,100 (4,810-5,250) |
| mirrormesh gateway, no cache | 24,283 (24,067-24,875) | 12,460 (11,413-12,859) | 1,296 (1,284-1,412) |
| mirrormesh gateway, proxied, no cache (without the holder's CPU) | 11,041 (9,273-11,135) | 6,878 (6,553-7,167) | 1,240 (1,118-1,289) |
| nginx | 49,702 (40,789-50,448) | 29,976 (23,618-33,408) | 5,537 (5,188-6,161) |
| Redirect, then nginx | 25,571 (24,816-27,637) | 19,321 (18,688-20,369) | 4,970 (4,871-5,498) |
| Caddy | 8,959 (7,900-9,187) | 8,719 (8,625-9,637) | 3,405 (3,393-3,648) |
| Kubo | 3,842 (3,491-4,120) | 3,013 (2,865-3,161) | 877 (733-882) |
| HTTPS: mirrormesh gateway, hot | 35,802 (33,971-38,868) | 9,403 (9,198-9,619) | 943 (856-950) |
| HTTPS: nginx | 30,936 (30,328-32,067) | 7,554 (7,352-8,120) | 688 (619-718) |
| HTTPS: Caddy | 8,908 (8,563-8,945) | 5,875 (5,811-5,951) | 890 (823-918) |

| Ratio of medians | Target | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|
| Verifying client / Kubo | 8 | 12.7 | 8.8 | **5.4** |
| Verifying client / Caddy | 2 | 5.4 | 3.0 | **1.4** |
| Verifying client / nginx | 1.0 | **0.98** | **0.88** | **0.85** |
| Verifying client / redirect, then nginx | 2 up to 64 KiB | **1.90** | **1.36** | 0.95 |
| Gateway, hot / nginx | 0.8 | 0.96 | 0.95 | 0.92 |
| HTTPS gateway / HTTPS nginx | none | 1.16 | 1.24 | 1.37 |

The ranges overlap nginx's at every size. nginx itself misses the Kubo and Caddy targets at 1 MiB (6.3 and 1.6) and the redirect target
(1.94 and 1.55). The redirect is a `rewrite` inside the same nginx, the cheapest redirector possible.

| 4 KiB ranges per server CPU-second | Of 1 MiB files | Of a 1 GiB file | Ratio |
|---|---|---|---|
| Verifying client, no cache | 20,062 (18,226-21,197) | 17,713 (17,282-18,648) | 0.88 |
| Gateway, no cache | 16,074 (14,484-16,191) | 14,504 (13,413-14,940) | 0.90 |
| nginx | 47,551 (41,717-49,600) | 47,023 (46,722-50,686) | 0.99 |

## Verification and commands

`make benchmark PARTS='serving verification commands'`. Commands run against 14 servers of 7 operators. Median (range).

| Case | Target | Result |
|---|---|---|
| Verification on one core, 1 MiB | 4 GB/s | **3.70 GB/s** (3.66-3.70); 3.75 at 64 KiB, 3.62 at 16 KiB, 1.72 at 4 KiB |
| One file of 1 GiB from 4 holders | 3 times `curl \| sha256sum` | 19.8 times: 4,300 MB/s (4,046-4,344) against 217 (195-224). Peak memory 37 MB. `get` uses several cores, and `sha256sum` one |
| The same file by `curl` from the gateway | | 1,269 MB/s (1,259-1,355) |
| `get` of one 4 KiB file, cold start | 50 ms | 13.0 ms (10.8-17.5), with 7 voters |
| `get -r` of 10,000 files of 4 KiB | 2 times `rclone` from nginx | 425 ms (411-444): 3.8 times its defaults (1,633 ms), 1.99 times with `--transfers 16 --checkers 16 --http-no-head` (848 ms) |

## An idle server and a save, among 600

Three runs of `mirrormesh-testnet benchmark --operators 150 --servers 600 --cases idle,mixed --idle-duration 30s`, with 20,000 files.

| | Target | Measured |
|---|---|---|
| CPU | 0.5% of a core | 0.41, 0.43 and 0.44%. **0.77%** in a further run, a minute after publishing 40,000 files |
| Peer traffic, both directions | 25 KB/s | 15 to 16 KB/s |
| Disk | 5 reads/s | Not counted on tmpfs. Audits open about 2.5 objects a second |
| Anonymous memory, caches included | 64 MB without caches | **86 MB**, a minute after the publish. Scale has the live heap |
| Save of 16 KiB, 150 voters, under the mixed load | p50 300 ms, p99 1 s | p50 177, 272 and **1,268** ms; the slowest of 60 took 695, **1,325** and **3,415** ms. The last is the overloaded run |

## Exclusion, repair and audits

From a [check](promise-check.md#the-third-check-after-92a8563) of 306 servers on 17 machines of 4 cores in three sites, for 18 minutes at 20,000 reads/s, with the default policy, churn, 59 cheats,
power losses and partitions. [Checking](../docs/development/checking.md) describes the recorder that measures these in any test network.

| | Promise | Goal | Measured |
|---|---|---|---|
| Evidence to exclusion on each honest server, by their logs | 60 s | 2 s | Median 0.23 s and at most 1.3 s. Inside a partition at most **3.7 s**, and on its other sides **12 s** after the heal |
| Fault to the start of repair, by polls | 120 s after the count drops | 60 s | Median **64 to 67 s** from the fault and 13 to 18 s from the drop. At most 52 s while there is a quorum. The maximum of 247 s includes time without a reachable holder |
| False exclusions | 0 | 0 | 0 in 65 honest server-hours, and in every other recorded run |
| Reads after a 5 s power loss of all servers | | | The last one that failed began 5.5 to 7.5 s after the restart |
| Other reads, with a timeout of 10 s | | None fails | **1,066 of 18.5 million** timed out, all from cold clients in the 9 s after a partition healed, with the servers' CPUs saturated. 1.9% were not on time |

The time to catch a cheat that drops 0.94% of its files comes from `go test -tags study -timeout 1h ./internal/testing/testnet/auditstudy -run Dropper`: 33 cheats of each
kind among 99 servers, with 15,000 files.

| Cheats caught, of 33 | 15 s | 30 s | 1 min | 2 min | 3 min | Mean | Longest |
|---|---|---|---|---|---|---|---|
| Calculated | 9.3 | 16.0 | 24.2 | 30.7 | 32.4 | 45 s | 99.9% in 5.2 min |
| Invents proofs: excluded | 11 | 20 | 31 | 32 | 33 | 30 s | 123 s |
| Stays silent: unverified | 7 | 13 | 20 | 33 | 33 | 44 s | 81 s |
| Admits and claims again: unverified | 15 | 22 | 30 | 33 | 33 | 26 s | 89 s |

The calculation is 7 auditors with 10 samples each per 30 s. The goal is 99.9% in 10 minutes. For exactly 1% it takes 4.9 minutes, and 9.9 if only half of the samples can
hit, as for the smallest files or parts of large ones. With only 4 honest auditors those become 8.6 and 17 minutes. 99 cheats are too few to measure a 99.9th percentile, so plan with the calculation.

## Hardware

All machines are Linux virtual machines with 4 GiB for each vCPU, in three sites with emulated delay. Those whose processor was read have an AMD EPYC,
and speeds differ by up to a factor of 2 between machines. Traffic passes through a tunnel on each machine's own vCPUs, with an MTU of 60,000 bytes.

| Mesh | Server machines | Clients | Servers | Files | Round trips between sites |
|---|---|---|---|---|---|
| A | 150 of 2 vCPUs | 8 of 4 vCPUs | 600 of 150 uneven operators | 2,000,000 (5.6 GiB) | 40, 80, 100 ms |
| B | 50 of 2 vCPUs | 4 of 6 vCPUs | 200 of 150 uneven operators | 300,000 to 512,000 | 40, 80, 100 ms |
| C | 990 of 1 vCPU | 10 of 6 vCPUs | Those of A, and 700 Sybils that withhold gossip | 100,000 | 200 ms, with 1% loss each way |

Mesh A ran a version without the current bulk publishing and the pacing of repair.

## Targets

| Case | Target | Measured | Mesh |
|---|---|---|---|
| Idle among 600 | 25 KB/s, 0.5% of a core | See performance.md | |
| Idle among 1,300, 10% offline: traffic, both directions | 55 KB/s | Median 16.7 KB/s sent and 11.4 received; 95th percentiles 31 and 26 | C |
| The same: CPU | 1.1% of a core | Median 0.88%; voters 1.10%; 95th percentile **1.31%** | C |
| The same: disk | 11 reads/s | Median 14 KB/s, or 3.5 pages of 4 KiB; 95th percentile 38 KB/s. Operations were not counted | C |
| Memory at 2 million files, caches aside | 64 MB | Live heap 36 MB, of which 19 MB are caches. Anonymous memory 92 MB after a bulk publish, later 30 to 66 MB | A |
| Anonymous memory among 1,300, caches included | None | Median 127 MB, maximum 154 MB, 80 s after the load | C |
| Serving after a restart | 2 s | 1.2 s; **1.9 to 5.5 s** when every server restarts at once | A |
| Save of 16 KiB, 10% killed | p99 3 s at 100 ms | p50 616, p99 960 ms (100 saves) | B |
| The same, 10% paused | p99 3 s at 100 ms | p50 853, p99 1,540 ms (100 saves). With none offline: 635 and 1,180 ms (75 saves) | B |
| The same at 200 ms, 10% killed | None | p50 2.6, p99 5.5 s (180 saves) | C |
| Save of 4 KiB on one loaded machine, 150 servers, 10% killed | p50 300 ms, p99 1 s | p50 195 to 291 ms; p99 284 to 376 ms in three runs and **2,106 ms** in a fourth | |
| Bulk publish, 7 replicas | 5,000 files/s | 6,000 from four publishers, 5,280 from one, and 4,975 from four under 2,000 reads/s | B |
| The same, up to 2 million files | 5,000 files/s | **2,800** | A |
| Large files | 80% of the publisher's link | 98% of 400 Mbit/s | A |
| Read p99 during a bulk publish | At most twice | 183 to 206 ms; at most 1.97 times for any one client | B |
| Manifest sync: equal roots; 100 changes | 1 KB; 1 MB | 5 bytes of payload; 514 KB | [Headroom](#headroom) |
| Manifest sync of 2 million entries from nothing | 30 s | 18.8 s; **65 to 68 s** for four servers at once on one machine | A |
| Evidence to every honest server, Sybils withholding it | 5 s at 200 ms and 1% loss | 0.66 to 0.75 s from the first to the last of 540, for each of 10 cheats. Measured with every link announced at once; the current version can add 0.75 s a hop | C |
| The same at up to 100 ms, 135 honest servers and 70 Sybils | 2 s | 0.22 to 0.25 s for each of 3 cheats | Machines of B |
| Largest operator (9 servers) lost, 10% already offline | Start in 60 s; 1.3 times the bytes | Jobs start after 2 to 12 s; 0.99 times | B |
| A quarter of the servers lost | The same | First job after 3 s; 1.02 times | B |
| Repair's share of a 20 Mbit/s link | 70% | Median 71%, with no limit on fetches, as when the CPUs have spare time | B |
| Repair's share of a disk | 70% | **36% to 62%** of `cp -r` and `sync`, on one loaded machine | |
| Churn at 10% offline | Repair settles | 54% of a server's data per day at first, about 2% from the third day. Simulated with `go test ./internal/storage/repair -run Churn -v`, without new files or full disks | |

Bold figures miss their target. The two losses of servers ran with a stricter limit on repair than the current one. The necessary bytes of a repair bring every file with 4 copies or fewer back to 7, by a listing of every server's disk.

## Reads under faults

The goal is 99.99% on time at 20,000 reads/s. **Both runs miss it.** No read failed and none was wrong.

Mesh A, for 520 s with 10% offline and 30 cheats: 10,400,326 reads, 98.95% on time, p50 48.5, p99 516 and p99.9 1,180 ms.

| Phase | p99 (ms) | p99 of the worst 10 s (ms) | On time |
|---|---|---|---|
| Warm-up | 312 | 516 | 99.64% |
| Steady | 200 | 206 | 99.977% |
| Cheats start | 277 | 445 | 99.85% |
| 10% cut off | 384 | 598 | 99.53% |
| Healed | 213 | 213 | 99.96% |
| Partition with no quorum on either side | 564 | 804 | 98.59% |
| Healed | 1,329 | 1,495 | 83.1% |
| Power loss of 8 machines | 331 | 531 | 99.73% |
| Machines replaced | 189 | 206 | 99.993% |

Repair saturated the CPUs after the second partition. It now yields to CPU pressure. With 48 servers on 12 machines, that lowers the p99 of the
worst 10 s after such a partition from 294 to 136 ms, with no late read. Mesh A has not been measured with it.

Mesh C, for 200 s with 14 cheats: 4,002,836 reads, 98.58% on time, p50 4.0, p99 616 and p99.9 1,146 ms. On this network a new connection to another site and one lost packet exceed the deadline.

| Phase | p99 (ms) | p99 of the worst 10 s (ms) | On time |
|---|---|---|---|
| Cold clients, and 10% killed | 1,018 | 1,290 | 93.70% |
| Steady | 432 | 616 | 99.14% |
| Cheats start | 407 | 420 | 99.57% |

| p99 by size (ms) | Up to 4 KiB | Up to 64 KiB | Up to 1 MiB | Larger |
|---|---|---|---|---|
| Mesh A | 516 | 531 | 362 | 1,785 |
| Mesh C | 616 | 616 | 828 | 3,225 |

| `check` | Promises | Exclusions, false ones | Honest server-hours |
|---|---|---|---|
| Mesh A | All 18 kept | 15, 0 | 81.1 |
| Mesh C | 15 kept, 2 not exercised. "Reads succeed" was violated 3 times: a gateway that lagged behind the retirement of a file answered 503. The current version refreshes its epoch instead, which only a unit test has checked | 10, 0 | 38.4 |

## Headroom

The target is that no cost per server grows faster than linearly up to 2,000 servers, 500 operators and 20 million files. This benchmark uses metadata only, on a
quiet machine with 4 vCPUs. The source and the follower share one process, so the CPU time and the memory of a sync include both.

```sh
CGO_ENABLED=0 go test ./internal/consensus/catchup -run '^$' -bench Scale -benchtime 1x -timeout 60m -file-count 20000000 -operator-count 500
```

| Cost | 2 million files, 150 voters | 20 million files, 500 voters | Ratio |
|---|---|---|---|
| Disk | 612 MB | 7.3 GB | 11.9 |
| Live heap of the ledger, caches full | 21 MB | 24 MB | 1.1 |
| Open | 28 ms | 80 ms | 2.9 |
| Path lookup; ID lookup, CPU | 48; 13 µs | 195; 28 µs | 4.1; 2.2 |
| Proof of a path | 7.5 KB | 9.5 KB | 1.3 |
| Audit sample, CPU | 53 µs | 592 µs | 11.2 |
| Epoch of one file, voter's CPU | 6.1 ms | 11.0 ms | 1.8 |
| 5,000 adjacent; scattered adds, voter's CPU | 239 ms; 1.3 s | 274 ms; 3.5 s | 1.1; 2.7 |
| Sync of 100 changes | 514 KB | 696 KB | 1.4 |
| Sync from nothing: bytes; peak memory | 190 MB; 293 MB | 1,918 MB; 319 MB | 10.1; 1.1 |
| Sync from nothing: time | 11.0 s | 187 s | **17** |

The time of a sync from nothing grows faster than the manifest. Disk and audit samples are within a fifth of linear.

From 150 to 2,000 servers, gossip costs a constant 325 to 330 bytes for each attesting server and interval (`go test ./internal/peer/gossip -bench AttestationInterval`).
A repair plan takes less time among 2,000 servers than among 600 (`go test ./internal/storage/repair -bench Plan`).
