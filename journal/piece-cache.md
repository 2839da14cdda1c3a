# A disk cache of pieces

**Problem.** On the reference network, 5,212 of 5,228 failed reads were of one popular 24 MiB file. The gateway's copies were in
memory, stopped at 8 MiB for plain clients and 32 MiB for verifying ones, needed a second request to be admitted, and
made every reader wait until the copy was complete. A copy's fetch ended with the reader that started it.

## Storage

One file for each 1 MiB piece: its proof, then its bytes. It is never synced, and deleted at the next start.

- *One large file with slots* was rejected without a trial. A socket refers to a file's pages after `sendfile` returns, so reusing a slot can change bytes in flight.
- *otter and ristretto* were not tried. They evict asynchronously, and the bound here must hold before a fetch writes. The history of evicted pieces uses `golang-lru`.
- *Pinning a piece until its last reader ends* lets 128 slow readers occupy the cache. A pin lasts 2 s, and eviction truncates the file.
  A plain reader then continues from the holders, and a verifying one sees a short body.
- Damage is detected by a keyed 64-bit checksum of each group, kept in memory and taken from the verified bytes. BLAKE3 would need the proof,
  which the gateway on a reader's machine does not get.

## Eviction

Every fetched piece enters, since its waiting readers need a buffer. The unpinned piece with the lowest frequency leaves, so a piece that
was read once is the next to go. A throwaway simulation of one 256 MiB cache: 40,000 reads at 33 a second, Zipf 0.9 over 30,000 files
of the reference sizes, three seeds.

| Order of eviction | Bytes hit | Reads hit |
|---|---|---|
| Least recently used | 26, 53, 22% | 30, 29, 29% |
| Bytes read for each byte stored, half-life 2 minutes (chosen) | 37, 61, 35% | 41, 42, 41% |
| Reads for each byte stored | 32, 59, 30% | 50, 49, 49% |

The last hits more reads, but one read of a 4 KiB file outweighs 255 reads of a whole piece, so a scan of small files empties the cache.
The cache exists to take bytes off the holders' links.

## Read-ahead for plain clients

The first guess was a window of what the client takes in 0.5 s. It was right in a simulation without a downlink and wrong on real processes:
22 fetches shared the link and ended together, so the time was that of receiving plus that of sending.

curl of an uncached 24 MiB file, 24 servers under the emulator, no other reads, on a shared machine with a load of 30 to 60. Each server's first read is left out:
it took up to 0.6 s longer, partly before the first byte. The first row has two runs, and the others one.

| Window | 500 Mbit/s server | 2,000 Mbit/s server |
|---|---|---|
| 0.5 s of the client's rate | 0.82 to 1.27 s | 0.27 to 0.36 s |
| 2 MiB, plus the fetch latency at that rate, with at least 8 MiB assumed of the source | 0.62 to 0.75 s | 0.22 to 0.24 s |
| The same with at least 16 MiB/s assumed of the source (chosen) | 0.54 to 0.66 s | 0.25 s |
| The file is cached | 0.46 s | 0.15 s |

From the second row on, a server also assumes that its own region is near. That was not measured alone.

A client below 1 MiB/s, or a range below a quarter of a piece, starts no fetch of a piece until such reads have cost as much as the piece. It reads 2 s of its rate
directly. With 0.5 s, a 100 kB/s client 200 ms from the holders took 109 s for 84 s of data in simulated time; with 2 s, 91 s.

5,000 clients at up to 10 kB/s on one real server with a 4.5 MB cache: no response aborted, 215 MB of live heap, 630 to 710 MB resident. In 60 s it fetched
2.66 GB while they read 2.08 GB. The difference includes what was still in buffers.

One emulated run with faults and saves (`wide-area run --rate 0.2 --plain 0.2 --duration 40s`, 40 servers, 600 files) gave 2,060 plain reads a p50 of 47 ms and a
p99 of 155 ms, with no failure. That is a fifth of the reference rate, on an archive small enough to favor caches.

## What was removed

The memory copies of a server's own files and the cache of open descriptors ([sendfile-and-cache.md](sendfile-and-cache.md)). By that entry's figures this costs
17 to 45 µs of CPU for a small read, and 0.6 ms for each MiB sent to a plain client: 15% of a core on a full 2,000 Mbit/s link. Loopback benchmarks of
hot files fall to that entry's "for each request" rows.
