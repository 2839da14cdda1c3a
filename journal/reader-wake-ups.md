# The reader's wake-ups

**Problem.** On the reference load the library's process used twice the CPU time of the peer's reader, which decides whether a loaded machine falls behind.
The aim was 1.25 times. [The profile was flat](cpu-under-the-reference-load.md). A model did this work.

## The roofline

| For a mean read of 1.12 MB | Least | Found |
|---|---|---|
| Hashing | Each byte once | Once, in 16 lanes of AVX-512, with an AVX2 fallback. Parent nodes and the proof are a fifth of that time, and the BLAKE3 package cannot batch them across groups |
| Copies | One, out of the kernel | One, and up to 32 KiB of each response again |
| Goroutines | The caller's, and one for each further piece | Two for each lookup with a relay, two for each further piece, and one for a first piece of 256 KiB or more |
| Context switches | About 4: the start, and the end of each response | 57 to 73. Each packet woke a thread, and its system call woke Go's monitor thread |
| Bytes received | 1.004, with proofs | 1.03 |

So the bytes were near their limit, and the wake-ups were not.

## Method

A quiet machine with 32 cores (AMD EPYC), 20 servers in namespaces, an MTU of 60,000, and the reference faults and saves. Only `eu` reads, from four machines with 100 reads/s each, for 18 s.
Each machine runs another build on the same trace, shifted by a quarter of its length, and the builds rotate between runs. The peer follows on the same mesh with the same seed.
The time is that of `getrusage` for the whole process, with the generator and its check. No answer was wrong and no read failed.

| Seed | Before, µs for each read | With raw socket calls | And coalesced reads | And fewer goroutines | The peer | Ratio before; after | Warm p99 before; after, ms |
|---|---|---|---|---|---|---|---|
| 70 | 3,655 | 3,004 | 2,603 | 2,484 | 1,739 | 2.10; **1.43** | 146; 147 |
| 71 | 3,758 | 3,082 | 2,604 | 2,510 | | | 214; 195 |
| 72 | 4,762 | 4,088 | 3,530 | 3,445 | 2,421 | 1.97; **1.42** | 502; 412 |
| 73 | 4,464 | 3,700 | 3,199 | 2,991 | | | 401; 324 |
| 74 | 3,639 | 3,011 | 2,563 | 2,435 | 1,798 | 2.02; **1.35** | 298; 359 |
| 75 | 4,018 | 3,427 | 2,943 | 2,808 | | | 345; 318 |
| Gain of the step | | 14 to 18% | 13 to 16% | 2 to 7% | | | |
| Context switches | 57 to 73 | 33 to 43 | 22 to 30 | 20 to 30 | 47 to 53 | | |

The warm p50 differed by at most 2 ms. The steps are cumulative, so each gain is against the column before it.

## Decision

**Raw socket calls.** A reader's `recvfrom` and `sendto` do not tell Go's scheduler. [Raw calls once stopped a server](pacing.md#raw-system-calls), but those read files. These have `MSG_DONTWAIT` and use no file,
so the linter's rule has three exceptions, all in `tcpsocket`. A build with the race detector uses the ordinary calls.

**Coalesced reads.** After a response's first verified group, `SO_RCVLOWAT` is the rest of the response, up to an eighth of the receive buffer. So the last byte ends the wait at once.
An earlier trial was rejected because the mark hid progress from the scheduler. Now a read deadline ends the wait after 10 ms, and the next 32 KiB are read as they arrive.
The rest is counted below TLS, where it is never too high. Lookups, batches, and a cache's fills, which are sent on as they arrive, are not coalesced.

**Fewer goroutines.** Lookups and further pieces make their first request on the goroutine of their job. A relay is an open response that its reader takes over. The stall timeout moves its deadline only when that has passed.

## What failed

| Trial | Gain against the kept build, three seeds | Why not |
|---|---|---|
| The first piece reaches the output only when it is whole, so it needs no goroutine | 4, -1 and 1% | A slow mirror would delay the first byte by up to 1 MiB |
| A coalescing delay of 25 ms | 3, 3 and 1% | That exceeds a round trip inside a region, and the scheduler's shortest poll interval |

"Try whole first pieces and a coalescing delay of 25 ms" has both.

**A wrong measurement.** On a host that withheld half of its CPU time, the first two steps together gained 2 and 7%, because a starved reader finds many packets at each wake-up: it had only 13 to 21 context switches.
All three gained 2 and 15% there. So the earlier doubt holds in part: the gain is largest on a machine that still sleeps, and a saturated one gains much less capacity than the table suggests.

On that host, `get -r` of the three data sets had the same traffic before and after, 1.01 to 1.02. Its times varied by a factor of three, and show neither a gain nor a loss.

## What stands in the way

The ratio is 1.35 to 1.43, so the aim is missed. These are shares of `perf`'s samples in three further runs:

| | Before | After |
|---|---|---|
| Go's scheduler, poller and monitor thread | 32% | 21% |
| BLAKE3 | 15% | 20% |
| The keystream of the generator's check | 9% | 12% |
| The copy out of the kernel | 6% | 9% |
| The rest of reading sockets | 9% | 5% |
| Package `download` | 8% | 8% |
| Allocation, stacks and page faults | 6% | 7% |
| Lookups and signatures | 4% | 5% |
| Package `schedule` | 4% | 5% |
| Contexts and timers | 4% | 4% |
| Connections, requests and the generator | 4% | 5% |

- **The two checks differ.** The generator decrypts the mesh's bytes with AES-CTR, and only compares the peer's with zeros. Without that share the ratio would be about 1.19 to 1.26. That is an estimate, and the equipment is unchanged.
- **Hashing** alone is 0.28 of the peer's whole time.
- **20 to 30 context switches remain.** Go wakes a second thread for each goroutine that becomes ready, and for each timer that becomes the earliest. Only an event loop outside the runtime would avoid that.
- **20 servers understate a large mesh,** where a client dials more often and verifies aggregate signatures. Neither was measured here.
- The server's profile is flat beside `sendfile`, which is 19% of a fast server. Its file calls must stay ordinary ones, so raw socket calls would not let its monitor thread sleep. It was not changed.
