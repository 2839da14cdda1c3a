# Proofs and verification of content

## Problem

Readers verify every 16 KiB group, with a target of 4 GB/s per core. The library's Bao decoder reaches about half of the
hash's speed, reads the whole outboard tree for each slice, and accepts an empty slice against any root. Its slices
interleave nodes and data, which rules out sendfile.

## Choice

The stored tree is Bao's, and tests compare it byte for byte. A span's nodes travel ahead of its plain bytes. The verifier
checks them once, and then hashes each group in the caller's buffer with the library's SIMD compression.

`go test ./internal/content -run - -bench Verify -cpu 1`, AMD EPYC with AVX-512, one run on a loaded machine, in GB/s:

| Object | Span verifier | Library's Bao |
|---|---|---|
| 1 KiB | 0.47 | 0.21 |
| 4 KiB | 1.68 | 0.75 |
| 8 KiB | 2.51 | 1.20 |
| 16 KiB | 4.80 | 2.25 |
| 64 KiB | 4.71 | 2.68 |
| 1 MiB | 4.77 | 3.57 |
| 8 MiB, not in cache | 2.00 | 2.14 |

The target is missed below 16 KiB. A chunk is a chain of 16 dependent compressions, which takes 2.2 us however many SIMD
lanes are idle: 4 KiB takes 2.4 us. Only hashing several files at once could fill the lanes, at a cost in latency. The
8 MiB row suggests that a reader should verify in cache-sized pieces as they arrive.

## Small ranges

A proof reads only its own nodes, and merges reads within 4 KiB: at most 11 reads for one group of 1 GiB. Opening an
object and reading and verifying a random 4 KiB range, from the page cache
(`go test ./internal/objectstore -run - -bench Range`, two runs):

| Object | Time |
|---|---|
| 64 KiB, tree computed | 33.1, 33.2 us |
| 1 MiB | 24.4, 24.8 us |
| 1 GiB | 33.7, 34.8 us |

So a range of 1 GiB costs 1.4 times that of 1 MiB, not the same. A cache of the upper tree levels was not built.

Objects up to 128 KiB have no tree file. Computing the tree of 64 KiB costs about 9 us more than a range with a stored
tree, once for each open reader. It saves an inode, a block and a sync for each such object, and a second seek when cold.
The threshold is an estimate; no other value was measured.
