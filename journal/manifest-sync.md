# Manifest synchronization

## Problem

A new server must reach 2 million entries, indexes included, in 30 s and in bounded memory. A server that is k changes behind must
fetch bytes proportional to k. Any peer may lie or stall.

## Design

- **Up to 8 epochs behind, replay change sets.** During a bulk publish a server often lags by a few epochs, and a replayed set also
  tells a waiting submitter that its change is in. The number 8 is a guess, not a measurement.
- **Otherwise fetch pages**, depth first, 256 at a time. A subtree is skipped only if the current tree has it. The simpler rule, "a
  stored page has all its descendants", is false after an interruption. A stored page still saves its own fetch, so a transfer resumes.
- **Rebuild the indexes above 32,768 changed entries.** Pebble takes about 96,000 random inserts a second on this hardware, so
  4 million index keys would take over 40 s; that option was not built. The rebuild sorts on disk in 256 buckets by the first byte of
  the hash, writes finished tables, and replaces the index and the head in one ingestion. An interrupted rebuild starts again.
- **Hedge by operator.** A slow attempt is joined by another after 250 ms, and failures back off per operator, so 700 servers of one
  operator get the attempts of one. Page requests change peers on a doubling timeout instead, since hedging them would multiply the
  load on a slow local link.

## Measured

    CGO_ENABLED=0 go test ./internal/catchup -run '^$' -bench Scale -benchtime 1x -timeout 30m -file-count 2000000

A 32-vCPU AMD EPYC that other work kept at a load average of 36 to 830, so wall times are upper bounds. There are 150 voters, and
paths have 60 bytes. The source and the follower share one process and an in-memory network, so the CPU time and the peak memory of a
sync include both, and no link limits it. `-source-directory` kept the source between runs, and each full run adds 220,000 entries.

| Case | Target | 2,000,000 entries (tmpfs) | 2,220,300 entries (disk) |
|---|---|---|---|
| Equal roots, payload | 1 KB | 6 B | 6 B |
| 100 scattered changes | 1 MB | 515 KB | 541 KB |
| From nothing: wall, CPU | 30 s | 39.7 s, 41 s | 33.9 s, 45 s |
| From nothing: transferred, written, peak resident | | 191 MB, 1.25 GB, 153 MB | 213 MB, 1.36 GB, 141 MB |
| Disk per entry | | 308 B | 309 B |
| Open | 2 s | 474 ms | 142 ms |
| Live heap: opened, caches full | | 5.7 MB, 21.5 MB | 6.3 MB, 21.2 MB |
| Path lookup, CPU: warm, uniform | | 4 us, 136 us | 6 us, 127 us |
| ID lookup, CPU: warm, uniform | | 6 us, 27 us | 6 us, 28 us |
| One-file epoch, CPU: follower, voter | | 6.2 ms, 6.5 ms | 8.0 ms, 8.0 ms |
| 5,000 adjacent adds, CPU: follower, voter | | 477 ms, 418 ms | 684 ms, 597 ms |
| 5,000 scattered adds, CPU: follower, voter | | 1.8 s, 2.9 s | 2.5 s, 3.5 s |

An epoch is one synced batch. Verifying 101 signatures takes about 5 ms, which is most of a one-file epoch. The commit rows include
whichever compactions ran meanwhile, which is why a voter can appear cheaper than a follower. Adds scattered over the whole manifest
rewrite a leaf and its parent each, and cannot sustain 5,000 a second.

## Failed: reading leaves ahead

The rebuild's scan is serial and took 8.7 s of its 16 s of CPU, so reading each parent's leaves with 4 goroutines should have saved
about 5 s. Alternating runs from nothing, 2,440,600 entries, on disk, while the load average fell from 133 to 36:

| | Wall | CPU |
|---|---|---|
| Serial | 33.5 s, 30.0 s, 22.6 s | 50 s, 55 s, 42 s |
| 4 goroutines | 43.3 s, 29.3 s, 33.2 s | 64 s, 63 s, 70 s |

Fifteen leaves are probably too little work for a fork and a join. The scan stays serial. The target was met in one run, the least
loaded. Sorting the entries as their pages arrive would remove the scan, and [later did](first-synchronization.md).

## One rule for every number of voters

Catch-up had two variants, which switched at 32 voters: replay up to 8 epochs or up to 2, and poll 3 voters or 7. Both numbers now follow from the
n voters: replay up to 64/n epochs (2 to 8), and poll n/4 (3 to 7). Replaying verifies one certificate for each epoch, and an import only one.

| Voters | One certificate (ms, one run on a loaded machine) | Longest replay before (ms) | Now (ms) |
|---|---|---|---|
| 8 | 0.39 | 3.1 | 3.1 |
| 16 | 0.64 | 5.1 | 2.6 |
| 31 | 1.4 | 11 | 2.8 |
| 150 | 8.7 | 17 | 17 |

Votes and these verifications also no longer run at idle priority. That helped when 135 voters verified at once on one machine. A voter with its own machine
verifies two quorums in an epoch: 35 ms a second at 150 voters and two saves a second. That figure is computed from the table, not measured on separate machines.
