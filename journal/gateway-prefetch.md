# Prefetching for the clients of a gateway

**Problem.** Through `mirrormesh gateway`, every request cost a lookup at a server, and every small file one more round trip. A large file came in single pieces,
at most 32 MiB ahead. The report blamed slow ranges of 64 KiB on pieces of 1 MiB. That guess was wrong: a short range already bypassed the cache, and the cost was the lookup.
A model wrote this code and took these figures.

## Changes

All figures are from the emulated network of `benchmarks/data-sets.sh`, on a shared machine with a load of 35 to 220 on 32 cores. They are single runs unless they are a range.

| Change | Gain by itself |
|---|---|
| Resolve from the cached pages while a freshness certificate covers them, as the stable address did | 1,000 warm ranges: 23 s before, and 0.57 to 0.64 s after this and the rest. nginx: 0.30 to 0.33 s |
| Streams that fill the cache through `ReadFiles` | 1,000 sequential cold ranges: 58 s before, and 2.0 to 3.2 s with the row above |
| Scan the cached pages one at a time, before any query. Each S3 page had walked far more than its 1,000 keys, twice | `s5cmd ls` of 37,000 keys: 2.8 to 1.4 s |
| A stream that runs into another gives it its credit | s5cmd, 37,000 files: 8.4 to 5.7 s. The leading stream had kept starting from nothing |
| Grow the window for 0.5 s after a wait, not only for the read that waited | curl, 1 GiB: 5.6 to 4.5 s. One long stall had added only 3 pieces |
| Follow the listings of single directories | rclone, 37,000 files: a quarter after 20 s before, and all in 8.9 s in the best run after. It interleaves some 30 directories, so the archive's order predicts little |
| Stop at the end of the listed tree, and keep a dropped piece as long as one that was read | s5cmd's traffic for each byte: 1.25 to 1.02 for small files, and 1.20 to 1.07 for mixed ones |

Three alternating runs, in seconds, with the gateway's start. The earlier program is that of 1e4ca022, and a run was ended after 20 s.

| Client | 1 GiB | 2,900 mixed files | 37,000 small files |
|---|---|---|---|
| s5cmd, before | 4.8, 5.2, 5.0 | 3.3, 4.0, 4.5 | ended, ended, 15.7 |
| s5cmd | 4.4, 5.2, 6.7 | 2.3, 4.7, 2.8 | 15.3, ended, 5.8 |
| rclone, before | 6.8, 10.0, 6.1 | All ended | |
| rclone | 4.7, 8.5, 5.5 | 4.3, 4.6, 14.4 | ended, 14.3, ended |
| curl, before | 7.5, 10.5, 13.9 | All ended | |
| curl | 4.8, 4.8, 8.9 | 6.4, 5.1, 11.7 | 26 in one other run |
| `get -r` | 4.1, 7.8, 16.5 | 3.5, 3.4, 5.7 | 1.8, 2.9, 5.3 |

## What limits it

- s5cmd and rclone use 25 to 35 CPU-seconds for 37,000 files. With every file already in the gateway's cache they took 6.0 s and, with 32 transfers, 4.9 s. So they cannot reach `get`.
- A response is in order, so a piece from a distant holder holds back the window of 96 MiB. `get -o -` has that limit too, and took 4.1 to 5.2 s for the large file.
  A cache of 1 GiB, with four times the window, gave s5cmd 4.0 to 4.6 s against 4.9 to 5.6 s, and curl 4.3 to 6.0 s against 3.9 to 4.8 s. The default stayed.
- A warm range is read, checked against its checksums and copied, where nginx uses `sendfile`.

## Options that were not built

| Option | Why not |
|---|---|
| Prefetch everything that is listed | A `sync` lists all and reads little. s5cmd also lists only one page ahead of its reads |
| Prefetch into memory, as the library's `Snapshot` does | A second reader of the same tree would fetch it again |
| One stream for all listings, started by the first | Built and removed before its commit: after a pause of 2 s it never caught up with rclone, which lists 10,000 files ahead |

## Metalink

Piece hashes are SHA-256, which only a read of the whole file gives. A holder's hashes cannot be relayed unverified, since aria2 then relies on them.
A document now has them up to 32 MiB. Above that it has only the manifest's SHA-256, so aria2 detects a wrong byte but cannot repair it. `?pieces=all` keeps that ability.
Hashing in the background for later requests was rejected: one request would still make a server fetch 100 GB.
