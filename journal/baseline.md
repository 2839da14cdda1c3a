# Baseline

The baseline is `c66dc07`, the first commit with the whole main job. Each comparison runs the baseline and a later
commit alternately, three times each, with a new mesh for each run. Every run is listed, in the order of execution.

Hardware: a 32-vCPU AMD EPYC virtual machine that runs nothing else, on a shared host. Servers and load generators
share its cores, and data is on tmpfs. Steal time is the share of all CPU time in `/proc/stat` over the whole run.

## Harness fixes

Two faults of the baseline's test harness distort latency, so the baseline is built with their fixes and no product change.

- Each server ran in its own session. With autogroup scheduling, Linux divides CPU time between sessions, so all load
  generators together had the weight of one server. `Setpgid` replaces `Setsid`.
- The load generator's idle workers prolonged a backlog. The baseline gets the later commit's worker pool and timer.

```sh
git worktree add --detach ../baseline c66dc07 && cd ../baseline
sed -i s/Setsid/Setpgid/ internal/testnet/process_linux.go
git checkout 47eff5a -- internal/testnet/load/{replay,workers,sleep_linux,sleep_other}.go
make build
export TMPDIR=$(mktemp -d /dev/shm/mesh.XXXX); export XDG_CACHE_HOME=$TMPDIR   # for each run of either commit
```

## 600 servers

```sh
bin/mirrormesh-testnet benchmark --operators 150 --servers 600 --cases idle,mixed --idle-duration 30s
```

Each run measures 600,243 reads in 30 s and 60 saves, with 10% of the servers offline and 5% cheating. No run returned
wrong bytes, failed a save or excluded an honest server. A failed read counts as at least the 10 s timeout.

| | `c66dc07` runs | Median | `47eff5a` runs | Median |
|---|---|---|---|---|
| Read p50, ms | 13,268 / 13,185 / 11,622 | 13,185 | 0.59 / 0.73 / 0.62 | 0.62 |
| Read p99, ms | 28,176 / 33,443 / 24,412 | **28,176** | 21.69 / 119.43 / 31.06 | **31.06** |
| Read p99.9, ms | 30,241 / 36,859 / 27,539 | 30,241 | 166 / 320 / 211 | 211 |
| Failed reads | 579,909 / 585,594 / 556,661 | 579,909 | 0 / 0 / 0 | 0 |
| Reads/s | 495 / 303 / 1,072 | 495 | 20,007 / 20,006 / 20,004 | 20,006 |
| p99 of the worst 10 s, ms | 29,750 / 36,479 / 26,316 | 29,750 | 55.8 / 216.2 / 147.6 | 147.6 |
| Warm-up p99, ms | 22,796 / 39,777 / 16,479 | 22,796 | 1,809 / 1,296 / 595 | 1,296 |
| Failed warm-up reads | 148,516 / 148,359 / 72,858 | 148,359 | 0 / 0 / 0 | 0 |
| Generator delay p99, ms | 28,074 / 33,442 / 24,159 | 28,074 | 12.80 / 71.65 / 17.12 | 17.12 |
| Server CPU per read, µs | 378,129 / 244,574 / 19,981 | 244,574 | 756 / 803 / 762 | 762 |
| Client CPU per read, µs | 42,871 / 27,239 / 2,478 | 27,239 | 313 / 336 / 325 | 325 |
| Cores used by servers | 28.4 / 28.0 / 28.0 | 28.0 | 15.3 / 16.1 / 15.2 | 15.3 |
| Save p50, ms | 1,368 / 1,891 / 1,203 | 1,368 | 185 / 248 / 199 | 199 |
| Save p99 (the slowest of 60), ms | 7,640 / 7,394 / 2,968 | 7,394 | 1,032 / 1,091 / 541 | 1,032 |
| Publish 20,000 files, s | 37.8 / 30.5 / 29.5 | 30.5 | 8.5 / 10.7 / 8.9 | 8.9 |
| Idle CPU per server, % of a core | 0.79 / 0.69 / 0.72 | 0.72 | 0.40 / 0.50 / 0.43 | 0.43 |
| Idle bytes sent to peers, KB/s | 7.9 / 8.0 / 8.2 | 8.0 | 7.6 / 7.6 / 7.4 | 7.6 |
| Idle resident memory, MB | 124 / 101 / 102 | 102 | 110 / 114 / 112 | 112 |
| Idle anonymous memory, MB | 97 / 74 / 75 | 75 | 83 / 87 / 85 | 85 |
| Cheats excluded by the end, of 30 | 13 / 13 / 13 | 13 | 12 / 12 / 11 | 12 |
| Steal time, % | 0.80 / 0.67 / 0.13 | 0.67 | 0.09 / 1.86 / 0.41 | 0.41 |

- The baseline saturates all 32 cores and fails 93% to 98% of the reads. Its latency and CPU per read describe that
  overload, so their ratios to the later commit's are not speedups of a single read.
- The later commit's p99 varies by a factor of 5.5, in the same order as steal time and generator delay. Three runs do
  not separate the host's share from the mesh's.
- Idle memory did not improve: its median is 10 MB higher, inside the baseline's range.

## 600 servers, second comparison

```sh
bin/mirrormesh-testnet benchmark --operators 150 --servers 600 --cases mixed
```

This repeats the reads with a later commit, on another virtual machine of the same type and without the idle case. No run
returned wrong bytes, failed a save or excluded an honest server.

| | `c66dc07` runs | Median | `ec3feca` runs | Median |
|---|---|---|---|---|
| Read p50, ms | 12,385 / 18,118 / 13,345 | 13,345 | 1.00 / 0.72 / 0.65 | 0.72 |
| Read p99, ms | 27,352 / 31,381 / 32,772 | **31,381** | 150.05 / 48.35 / 65.68 | **65.68** |
| Read p99.9, ms | 29,818 / 34,290 / 38,198 | 34,290 | 409 / 240 / 237 | 240 |
| Failed reads | 580,040 / 597,593 / 580,564 | 580,564 | 0 / 0 / 0 | 0 |
| Reads/s | 475 / 61 / 478 | 475 | 20,003 / 20,007 / 20,007 | 20,007 |
| p99 of the worst 10 s, ms | 28,802 / 32,415 / 37,705 | 32,415 | 267.9 / 159.0 / 176.6 | 176.6 |
| Warm-up p99, ms | 26,618 / 37,485 / 40,101 | 37,485 | 11.4 / 40.5 / 332.5 | 40.5 |
| Failed warm-up reads | 148,685 / 148,327 / 142,720 | 148,327 | 0 / 0 / 0 | 0 |
| Generator delay p99, ms | 26,457 / 31,353 / 32,616 | 31,353 | 82.30 / 20.83 / 35.17 | 35.17 |
| Server CPU per read, µs | 297,541 / 827,535 / 93,081 | 297,541 | 869 / 805 / 787 | 805 |
| Client CPU per read, µs | 36,195 / 69,185 / 9,822 | 36,195 | 305 / 314 / 310 | 310 |
| Cores used by servers | 27.5 / 28.6 / 27.5 | 27.5 | 17.4 / 16.1 / 15.7 | 16.1 |
| Save p50, ms | 1,366 / 3,307 / 1,581 | 1,581 | 292 / 250 / 210 | 250 |
| Save p99 (the slowest of 60), ms | 11,893 / 7,917 / 7,365 | 7,917 | 1,200 / 941 / 956 | 956 |
| Publish 20,000 files, s | 47.7 / 21.1 / 41.7 | 41.7 | 8.1 / 8.5 / 10.2 | 8.5 |
| Cheats excluded by the end, of 30 | 13 / 13 / 13 | 13 | 12 / 12 / 12 | 12 |
| Steal time, % | 6.20 / 4.17 / 9.29 | 6.20 | 4.39 / 1.85 / 2.62 | 2.62 |

- The median p99 is twice that of `47eff5a`, with six times the median steal time. The ranges overlap and the two commits
  did not alternate, so these runs show neither a gain nor a regression between them.
- Every warm-up p99 is below every one of `47eff5a`, whose warm-up followed the idle case.

## 600 servers, third comparison

The same command with `2ea5b2e`, four runs each, alternating. No run returned wrong bytes, failed a save or excluded an honest server.

| | `c66dc07` runs | Median | `2ea5b2e` runs | Median |
|---|---|---|---|---|
| Read p50, ms | 13,274 / 13,313 / 13,365 / 14,678 | 13,339 | 0.57 / 1.01 / 0.56 / 0.54 | 0.57 |
| Read p99, ms | 30,449 / 32,473 / 28,954 / 30,563 | **30,506** | 12.22 / 122.96 / 4.93 / 50.75 | **31.49** |
| Read p99.9, ms | 36,512 / 34,768 / 30,751 / 34,169 | 34,469 | 202 / 356 / 12 / 184 | 193 |
| Failed reads | 559,033 / 584,683 / 573,489 / 586,110 | 579,086 | 0 / 0 / 0 / 0 | 0 |
| Cores used by servers | 28.5 / 28.9 / 28.6 / 28.9 | 28.8 | 15.7 / 18.7 / 15.0 / 15.1 | 15.4 |
| Save p50, ms | 1,268 / 1,463 / 1,240 / 1,724 | 1,366 | 185 / 393 / 172 / 179 | 182 |
| Slowest save, ms | 1,951 / 3,557 / 5,289 / 4,928 | 4,243 | 696 / 1,611 / 373 / 489 | 593 |
| Cheats excluded by the end, of 30 | 13 / 13 / 12 / 13 | 13 | 10 / 12 / 12 / 12 | 12 |
| Steal time, % | 1.00 / 0.04 / 0.35 / 0.04 | 0.20 | 0.05 / 2.18 / 0.03 / 0.01 | 0.04 |

On the development machine, with about 5% steal time, a profiled run of b463a75 had p99 404 ms, and the same mesh 8.8 ms two minutes later. The profile is flat: 8 cores
of clients, and on the servers 4.5 of votes, 3.5 of serving, 2.2 of Go's scheduler, 2 of gossip, 2 of peer links, and 1 to 5 idle. Peer links rise to 3 cores in the seconds with least idle time.
I found nothing more to remove. With a recorder added, that machine is overloaded: p99 2.5 s for b463a75 and 5.5 s for 0422538, with the same profile, one run each.

## 600 servers, fourth comparison

The command of the first comparison with `4d35f79`, three runs each, alternating. No run returned wrong bytes, failed a save or excluded an honest server.
One product commit followed, fd5c050, which changes the order of a backlog and of a search in the client. It was not timed against the baseline.

| | `c66dc07` runs | Median | `4d35f79` runs | Median |
|---|---|---|---|---|
| Read p50, ms | 12,693 / 13,260 / 12,219 | 12,693 | 0.56 / 163.64 / 0.76 | 0.76 |
| Read p99, ms | 29,559 / 26,505 / 22,855 | **26,505** | 26.87 / 2,080.01 / 13.83 | **26.87** |
| Read p99.9, ms | 31,296 / 27,776 / 27,184 | 27,776 | 137 / 2,917 / 105 | 137 |
| Failed reads | 553,875 / 570,237 / 592,922 | 570,237 | 0 / 0 / 0 | 0 |
| Cores used by servers | 29.3 / 28.4 / 28.5 | 28.5 | 15.8 / 18.5 / 17.3 | 17.3 |
| Save p50, ms | 1,098 / 911 / 2,305 | 1,098 | 177 / 1,268 / 272 | 272 |
| Slowest save, ms | 5,069 / 3,589 / 9,615 | 5,069 | 695 / 3,415 / 1,325 | 1,325 |
| Idle CPU per server, % of a core | 0.81 / 0.78 / 1.05 | 0.81 | 0.43 / 0.41 / 0.44 | 0.43 |
| Idle peer traffic, both directions, KB/s | 15.5 / 16.0 / 15.7 | 15.7 | 15.0 / 16.2 / 15.2 | 15.2 |
| Idle anonymous memory, MB | 92 / 88 / 96 | 92 | 86 / 86 / 86 | 86 |
| Cheats excluded by the end, of 30 | 12 / 13 / 13 | 13 | 12 / 13 / 12 | 12 |
| Steal time, % | 0.71 / 0.12 / 9.83 | 0.71 | 0.06 / 6.20 / 1.00 | 1.00 |

The second run lost 376 CPU-seconds to the host, and was overloaded throughout: the mesh and its clients need about 24 of the 32 vCPUs.

On the development machine, one mesh of `4d35f79` gave p99 142 ms in the default window, then 7.7 and 4.0 ms. Its kill case had worst 10 s of 293 and 163 ms, with no failed read.
A profile of the second, in 100 ms buckets, shows the only saturation: for 300 ms the kernel's teardown of the 60 killed processes takes 31 to 54% of the machine, 4 CPU-seconds in all.
Separate machines do not share that work, and the pause case, which has none of it, meets the target. I found nothing in the product to remove there.

## 60 servers

```sh
bin/mirrormesh-testnet benchmark --idle-duration 30s
```

The workload is the same. Both commits complete 20,000 reads/s. No run returned wrong bytes, failed a read or a save, or
excluded an honest server. Each run excluded 1 of the 3 cheats by its end.

| | `c66dc07` runs | Median | `01dfefb` runs | Median |
|---|---|---|---|---|
| Read p50, ms | 1.09 / 1.14 / 1.22 | 1.14 | 0.58 / 0.65 / 0.63 | 0.63 |
| Read p99, ms | 7.54 / 9.13 / 9.05 | **9.05** | 3.61 / 4.57 / 3.83 | **3.83** |
| Read p99.9, ms | 25.03 / 28.75 / 29.11 | 28.75 | 7.27 / 10.64 / 6.92 | 7.27 |
| Failed reads | 0 / 0 / 0 | 0 | 0 / 0 / 0 | 0 |
| p99 of the worst 10 s, ms | 9.15 / 13.31 / 11.56 | 11.56 | 4.14 / 5.52 / 4.02 | 4.14 |
| Warm-up p99, ms | 4.16 / 92.70 / 23.00 | 23.00 | 3.97 / 4.30 / 5.00 | 4.30 |
| Generator delay p99, ms | 3.09 / 3.93 / 3.88 | 3.88 | 1.25 / 1.89 / 1.46 | 1.46 |
| Server CPU per read, µs | 578 / 577 / 604 | 578 | 202 / 226 / 221 | 221 |
| Client CPU per read, µs | 525 / 528 / 537 | 528 | 283 / 309 / 303 | 303 |
| Cores used by servers | 11.6 / 11.6 / 12.1 | 11.6 | 4.0 / 4.5 / 4.4 | 4.4 |
| Save p50, ms | 24.4 / 24.6 / 27.7 | 24.6 | 20.7 / 22.0 / 21.5 | 21.5 |
| Save p99 (the slowest of 60), ms | 65.3 / 53.3 / 53.0 | 53.3 | 50.2 / 58.6 / 59.1 | 58.6 |
| Publish 20,000 files, s | 7.2 / 4.6 / 5.3 | 5.3 | 4.3 / 4.1 / 4.3 | 4.3 |
| Idle CPU per server, % of a core | 0.56 / 0.58 / 0.62 | 0.58 | 0.33 / 0.31 / 0.37 | 0.33 |
| Idle bytes sent to peers, KB/s | 4.6 / 4.1 / 4.1 | 4.1 | 4.2 / 4.2 / 4.2 | 4.2 |
| Idle resident memory, MB | 86 / 87 / 76 | 86 | 100 / 100 / 99 | 100 |
| Idle anonymous memory, MB | 59 / 61 / 50 | 59 | 73 / 73 / 72 | 73 |
| Steal time, % | 1.79 / 2.48 / 2.34 | 2.34 | 0.07 / 0.66 / 0.32 | 0.32 |

- The median p99 is lower by a factor of 2.4, and server CPU per read by 2.6. Every baseline run had more steal time than
  every run of the later commit, so the latency ratio may overstate the gain.
- Idle memory is 14 MB higher, outside the baseline's range. Save p99 and idle peer traffic are inside its range.

## 3b09a2e against the scheduler

60 servers on loopback at 20,000 reads/s, alternating. No read failed. [scheduler.md](scheduler.md) has the one comparison on separate machines, which was not alternated.

| Candidate | 3b09a2e: p99, ms | Candidate: p99, ms | CPU for a read, server + client, µs |
|---|---|---|---|
| d026dfe | 3.30, 3.10, 3.57 | 4.15, 4.92, 4.33 | From 190-200 + 268-288 to 355-396 + 446-475 |
| 2eb6561, with runs of 10 s | 8.81, 3.14, 1,162 | 14.34, 6.07, no result | From 189-225 + 289-308 to 395-399 + 402-464, in the first two pairs |

In the last pair the vCPUs waited 600 to 750 s for the host, and both runs reached their time limit. Their `get -r` took 2.5 and 3.8 s.

| Reads per server CPU-second, first two pairs | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| Verifying, 3b09a2e | 46,883, 36,925 | 25,272, 22,237 | 4,362, 4,255 |
| Verifying, 2eb6561 | 21,735, 12,489 | 11,546, 7,223 | 3,402, 2,038 |
| Plain, 3b09a2e | 40,597, 40,368 | 20,974, 23,316 | 4,859, 5,412 |
| Plain, 2eb6561 | 17,483 | 7,737 | 1,130 |

That is the price of removing the memory copies, the open descriptors and the raw system calls ([piece-cache.md](piece-cache.md), [pacing.md](pacing.md)).
