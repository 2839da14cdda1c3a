# sendfile or a verified cache

The memory copies chosen here have been removed: see [piece-cache.md](piece-cache.md). Open descriptors are in [read-cost.md](read-cost.md).

**Problem.** `sendfile` from the object's file is the cheapest way to send it, and the server never sees the bytes. A plain HTTP client must
get only bytes that the server has verified, and a file can rot or be edited after a check.

**Options.** Reads per server CPU-second, median of 3, from `benchmarks/serving` with reno on a 32-vCPU EPYC. Compare only within a run.
In run A (5056fd2) the copying build has `maxCopiedFileBytes` unlimited and `maxMemoryFiles` 0. Run B is `make benchmark PARTS=serving` at fdddc3e.

| Run | Client | Source of the bytes | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|---|
| A | verifying | `pread` and `write` | | 15,300 | 1,990 |
| A | verifying | `sendfile` from the page cache (chosen) | | 22,900 | 4,600 |
| A | plain | Verified copy on the heap | | 19,600 | 2,940 |
| A | plain | Verified copy in a memory file, `sendfile` (chosen) | | 23,400 | 4,280 |
| B | plain | Open, read and hash for each request | 24,300 | 12,500 | 1,300 |
| B | plain | Verified copy (chosen) | 47,500 | 28,500 | 5,100 |
| B | verifying | Open for each request | 26,600 | 12,000 | 4,500 |
| B | verifying | Kept open, or a copy up to 16 KiB (chosen) | 48,600 | 26,400 | 4,710 |
| B | nginx | `sendfile`, unverified | 49,700 | 30,000 | 5,540 |

At 4 KiB both builds of run A execute the same code, and differed by 8% and 17%. That is the noise between two builds.

Not built: verifying a file once and then using `sendfile` on it for plain clients while its change time stays the same. Bit rot changes
no timestamp, and an evicted page is read again from the disk, so it would break the promise.

**Choice.** Each kind of client gets the cheapest source that is safe for it. A verifying client checks the bytes itself, so it gets `sendfile`
from the page cache, which needs no memory of ours. A plain client gets a copy that only this process has written. Above 16 KiB that copy is
a `memfd`, so it has `sendfile`'s cost too. The price is that a popular file is in memory twice, within `cache.size`.

Caches are keyed by content, and every request resolves its path first, so retirement needs no invalidation. An unused copy is dropped within a minute.

**What remains.** A verifying read above 16 KiB makes two calls that nginx does not: `statx`, to notice a repaired or quarantined file, and
`cachestat`, so that a raw `sendfile` never waits for the disk. `cachestat` was 5% of that path in a profile. Checking only the first and last page
was rejected without a trial: read-ahead for the neighbouring segments makes exactly those resident. Files above 8 MiB are not cached, so plain
clients read them at the speed of one core's hashing and copying, 1.3 GB/s.
