# Where the CPU time of the reference load goes

**Problem.** 60 servers in namespaces nearly saturated 32 cores, and on a slower host the p99 rose from 300 ms to 4 s. Nobody had profiled that load. A model did this work.

**Method.** `perf record -a -g -e cpu-clock` for 10 s of `SERVER_COUNT=20 MTU=60000 benchmarks/wide-area-namespaces.sh --seed 1`: 667 reads/s of 1.17 MB, on a shared and busy
Xeon virtual machine. One run of each column. Recording single processes instead exaggerates the cost of switching threads.

| Milliseconds for each read | 242c180e | With the new emulation and check | Roofline |
|---|---|---|---|
| **Emulation** | 2.77 | 1.60 | |
| of which Go's scheduler | 0.85 | 0.11 | |
| **The generator's check** | 0.62 | 0.42 | |
| **Library** | 2.24 | 2.01 | 0.58 |
| BLAKE3, at 3 GB/s | 0.40 | 0.38 | 0.38 |
| Reading sockets | 0.40 | 0.34 | 0.20, the copy |
| Go's scheduler and monitor thread | 0.55 | 0.48 | |
| Signatures | 0.06 | 0.05 | |
| Allocation and garbage collection | 0.09 | 0.08 | |
| **Server** | 2.11 | 1.91 | 0.27 |
| `sendfile` | 0.29 | 0.27 | 0.27 |
| The rest of serving, with lookups | 0.45 | 0.46 | |
| Go's scheduler and monitor thread | 0.44 | 0.38 | |
| Votes, audits, gossip, repair and cache fills | 0.93 | 0.80 | |

**My guess was wrong.** I expected allocations, copies and signatures to allow a large factor. The equipment was 44% of the total, and the product's own profile is flat:
beside hashing and the kernel, no function has over 3%. The product's code did not change between the columns. It gains a little because packets now arrive together.

With HTTPS at an MTU of 1,500, AES-GCM adds 0.35 ms at each end. The server loses `sendfile`, and the library has a second copy.

## What was tried

| Change | Gain by itself | Kept |
|---|---|---|
| The emulation forwards in a few threads with a tick of 0.5 ms, in place of a goroutine, a timer and a channel for each link | 42% of its time; 43% at an MTU of 1,500 | Yes |
| The check decrypts the answer in blocks of 8 KiB, in place of generating the file and comparing | 32% of its time | Yes |
| `SO_RCVLOWAT` of up to 256 KiB in readers | 11 and 13% of the generator's process | No |
| Raw system calls on readers' sockets, which do not wake the monitor thread | 6 and 9% | No |

92beb4e3 has the last two. They ran twice beside the unchanged code, with 12 servers, and gained at most 2 ms at the median. The low-water mark hides a response's progress from the scheduler,
which moves slow transfers by it. Raw calls lose the race detector's view of sockets. Neither should add capacity, since a saturated reader seldom sleeps.
[Both were later kept](reader-wake-ups.md), with the progress and the race detector's view restored.

## Small reads

17 voters, 34 servers and 1,000 warm reads/s, in µs of server CPU time for each read, idle work included. Both commits ran at the same time on the shared machine.

| | 420af68 | Format 4 |
|---|---|---|
| Before the audits and the repair planner became cheaper | 433 | 506 |
| After | 435, 391, 389 | 428, 375, 383 |

The regression was idle work: 0.19 against 0.13 cores. A request costs 166 µs and waking threads 105 µs, and neither changed.

## What stands in the way

- The library is at 3.5 times its roofline. A read wakes it for each burst of packets, with cold CPU caches, and Go then wakes one or two further threads.
- Three passes over each byte in the kernel are a third of the emulation. Holding packets in a netfilter queue would avoid them, and was not tried.
- 60 servers still keep 55 to 60% of 32 cores busy.
