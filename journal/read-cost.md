# The CPU cost of a read inside a mesh

**Problem.** Under `wrk` a read costs its server 20 to 40 us. In a mesh it cost about 210 us there and 311 us in the client, and 1 MiB reads at
20,000 a second collapsed. All figures are from an otherwise idle 32-vCPU EPYC virtual machine, on tmpfs, with 60 servers.

## Small reads

Each of 600 servers gets 33 reads a second, so its thread is asleep and its CPU caches are cold. This reproduces that rate on 4 cores:
`taskset -c 0-3 mirrormesh-testnet benchmark --cases mixed --files 2000 --rate 2000 --processes 1 --warmup 10s --duration 10s --save-interval 0`.
The five builds are 856a56a plus the changes in turn. They ran at the same time on separate cores, three times. Microseconds for each read:

| Change | Gateway's goroutines, by `perf` | Client process | p50, ms |
|---|---|---|---|
| None | 135, 174, 152 | 294, 374, 316 | 0.56, 0.84, 0.59 |
| 61f114e: [own header parser](http-server.md) | 123, 164, 170 | 284, 348, 331 | 0.52, 0.74, 0.58 |
| cefd2d7: prefer connected mirrors; no context for a first attempt | 121, 171, 132 | 273, 343, 293 | 0.51, 0.81, 0.52 |
| 99f84fc: an object stays open from its first request | 113, 154, 133 | 272, 335, 318 | 0.49, 0.72, 0.55 |
| bdd2fb6: the load generator sleeps in the poller | 109, 151, 125 | 251, 298, 269 | 0.44, 0.63, 0.47 |

Together they save 13 to 19% in the gateway and 15 to 20% in the client, in each of the three runs. **No single step is larger than the noise,
and the last one, which is over half of the client's gain, changes the benchmark and not the product.** I expected twice as much from the
parser, from a profile of a busier machine. Preferring connected mirrors should matter more at 600 servers, where it was not timed apart; one read a
second ignores the preference, so that faster mirrors are still found. 9854459 (no TCP keepalive on the public port) was not timed.

At 20,000 reads/s a read now costs 198 us in the servers, control plane included, and 297 us in the client (one run). That is far from the 90 us
of the roofline. In the client's profile, system calls on the socket take about 70 us, the scheduler 70, hashing 25, the generator 20 and the lookup 17. I infer that three threads
wake for each read: for its start, for its hedge timer (the runtime wakes a poller for a new earliest timer), and for the response.
With `GOMAXPROCS=1` one of those goes:

| Load generators, three runs | Client, us | p50, ms | p99, ms |
|---|---|---|---|
| 8 processes of 4 threads (kept) | 300, 288, 288 | 0.67, 0.62, 0.61 | 3.4, 3.0, 3.0 |
| 16 of 1 thread | 210, 206, 218 | 0.41, 0.40, 0.43 | 3.1, 3.2, 3.5 |
| 8 of 1 thread | 199, 210, 199 | 0.54, 0.57, 0.52 | 154, 143, 52 |

Not built: a raw `openat` for an object's first read, which would not wake the monitor thread but would freeze the process on a hung network
file system; and one shared hedge timer, which at 312 reads/s for each client would fire about as often.

## 1 MiB reads at 20 GB/s

The floor is about 370 us of hashing (2.9 GB/s when every core is busy), 200 us of copying and 200 us of sending: 15 cores.
`mirrormesh-testnet benchmark --cases 1mib --warmup 6s --duration 8s`; the first two rows have 5% cheats, and the first a shorter run.

| Version | Failed | p99, ms | Cores, servers + clients |
|---|---|---|---|
| bdd2fb6 | 93% | 12,600 | 8.6 + 15.6 |
| 723a3f7: a downloader queues its reads beyond 16 MiB in flight | 0 | 170, 179 | 8.6 + 17.3 |
| The same, alternating with the next row | 0 | 342, 231, 125 | 8.5 + 17.5 |
| fdddc3e: a hedge is charged by its size | 0 | 7.0, 9.4, 6.8 | 7.7 + 16.4 |

- **The collapse** sustained itself. A client that fell behind gave each new read a connection and a fresh buffer: 21% of the machine was clearing
  pages. A late read stops counting after 500 ms, and one that is blocked on its output sooner, so slow peers cannot stop the queue. The price is a limit of 64
  small reads for each round trip and client, which failed 10% of reads over a 120 ms round trip ([promise-check.md](promise-check.md)). It is now 1,024. A limit of 4 MiB was no better (8.9, 9.7 and 7.4 ms, against 7.7, 6.7 and 8.4).
- **Hedges** caused the remaining tail. I had taken it for the host's noise. A budget of one in ten let hedges, and the connections that replace
  their losers, take a tenth of the clients' CPU when the machine was busiest. Whole segments now get one in a hundred.
- With cheats and 10,000 further files just published, one run of fdddc3e gave 34 ms. The target of 25 ms has little margin.

## After the scheduler and the piece cache

A read cost about 1.7 times what it did in 3b09a2e. This profile is of 39e945f: 30 servers and one generator on 4 cores, 2,000 reads/s of 43 KiB, 337 us in the servers and 392 in the client.

| Server | Share | Client | Share |
|---|---|---|---|
| Go's monitor thread, which a system call wakes in an idle process | 26% | Go's scheduler and poller | 27% |
| Go's scheduler and poller | 15% | The monitor thread | 15% |
| Sending | 13% | Socket calls | 12% |
| Opening and closing the file, and computing a small file's tree | 13% | Starting the request's goroutine, growing stacks, and waking the caller | 9% |
| Control plane | 10% | The lookup | 4% |
| Resolving the path | 5% | Starting and polling the job | 4% |
| Counting demand | 4% | Hashing | 3% |
| Admission and pacing | 3% | | |
| Lookups, with the relay | 1% | | |

So most of the cost is waking threads. 3b09a2e avoided the monitor thread with raw system calls, which stop the whole process when they block. They stay out, [except on a reader's sockets](reader-wake-ups.md).

The builds below ran at the same time on the same 4 cores of a heavily loaded machine, each with 15 servers and 1,000 reads/s, three times. Microseconds for each read:

| Change, cumulative | Server | Client |
|---|---|---|
| None | 353, 295, 345 | 418, 253, 327 |
| 256 objects of up to 1 MiB stay open with their computed trees, checked by one `stat`; no read-ahead advice for them | 345, 287, 345 | 417, 254, 344 |
| A read below 256 KiB makes its first request on the calling goroutine | 340, 276, 350 | 363, 230, 307 |

The first saves 0 to 3% in the server, which is within the noise, and less than the profile suggested. The second saves 9 to 13% in the client.
Timed one after the other instead, both changes together were lost in the noise: 335 + 361, 313 + 336 and 301 + 317 before; 300 + 303, 301 + 324 and 333 + 341 after.

Open files matter more to a busy server. Reads per server CPU-second from `benchmarks/serving`, again with the builds at the same time:

| Client | Build | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|
| Verifying | Before | 35,028, 17,872, 10,165 | 16,023, 13,206, 3,725 | 2,991, 2,500, 830 |
| Verifying | Open files (kept) | 40,086, 29,397, 9,227 | 25,830, 15,662, 5,437 | 3,105, 3,257, 751 |
| Plain | Before | 8,039, 19,381, 23,009 | 8,452, 7,829, 9,576 | 1,190, 665, 1,424 |
| Plain | Open files (kept) | 9,084, 25,047, 23,438 | 9,652, 10,116, 12,602 | 855, 1,264, 1,281 |
| Plain | The same with GMAC tags (dropped) | 24,345, 22,509, 26,169 | 10,029, 9,619, 10,429 | 1,321, 768, 1,439 |

**A wrong guess.** I took hashing for the main cost of a plain 1 MiB read, and checked each block that BLAKE3 had once verified against a secret GMAC tag.
In a microbenchmark BLAKE3 ran at 5.9 to 6.9 GB/s and GMAC at 5.2 to 6.2, so hashing is about 160 us of 900. Only `sendfile` from a verified copy in memory
has reached nginx's rate ([sendfile-and-cache.md](sendfile-and-cache.md)), and that was not restored.
