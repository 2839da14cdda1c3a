# Downloading a tree

## Problem

`get -r` of 10,000 files of 4 KiB should be twice as fast as `rclone` from nginx, while no unverified byte gets a final
name and no path leaves the output directory. `benchmarks/commands/run.sh` measures it (7 operators, 14 servers, tmpfs,
32 cores). The first version, on an idle machine, medians of 3:

| Command | Time |
|---|---|
| `mirrormesh get -r` | 962 ms |
| `rclone copy`, defaults | 1,431 ms |
| `rclone copy --transfers 16 --checkers 16 --http-no-head` | 962 ms |

## How we knew where the time went

`-j 4` and `-j 16` took the same 1.9 s (on a busy machine), so the limit was not the round trip. The listing alone took 0.12 s.
`strace -c` showed about 20 system calls a file, of which 5 were needed. The listing is sorted, so all 16 workers were also
creating and renaming in the same directory, whose inode the kernel locks for both.

## Options

Alternating runs on a busy machine, wall seconds and (user + system) CPU seconds:

| Version | Run 1 | Run 2 |
|---|---|---|
| One file at a time for each worker | 1.94 (4.3) | 1.40 (3.7) |
| Runs of up to 128 consecutive files, the directory kept open, no `fcntl` | 1.13 (3.1) | 0.94 (2.8) |
| The same with `GOGC=400` | 1.16 (2.8) | 0.88 (2.4) |
| The same with 8 threads instead of 32 | 0.94 (2.1) | 0.69 (1.9) |

Runs and the thread limit were kept. `GOGC` was within the noise and costs memory. A run shrinks with the queue and ends at 1 MiB,
so a small tree or a slow link still keeps every worker busy.

On the idle machine the result is 473 ms, against 1,389 ms for `rclone` with its defaults (2.9 times) and 901 ms tuned (1.9 times).
A cold `get` of one file takes 11 ms with 7 voters, and one of 1 GiB takes 0.57 s in 44 MB.

## Rules that cost time and stay

- Every file is written under a partial name and renamed. The name is a hash of the content and the final name, so a repeated
  command finds it. An archive could contain a file with another file's partial name, so such names are refused.
- Two processes may share a partial file. Each writes verified bytes at their own offsets and never truncates below the size,
  so neither can leave a hole in that file. I took that to be enough, and it was not: see below.
- All access goes through `os.Root`.

Files were not synced at first, for speed. A power loss could then leave wrong bytes under a final name, so each file is now synced before its rename.
On a disk, the tree took 2,227 and 1,705 ms with that, against 501 and 576 ms for 3b09a2e, alternating. `rclone`, which does not sync, took 1,470 to 1,700 ms, and 940 to 1,090 tuned.
Those versions differ in more than the sync.

The files that are complete within 20 ms now share one `syncfs`, and each is renamed only after it. Seconds for 10,000 files of 4 KiB, on ext4 without a journal,
with the client and 14 servers on 4 cores of a loaded machine, alternating:

| Version | Wall time | System CPU |
|---|---|---|
| No sync | 1.13, 1.15, 1.17, 1.19 | 1.4 to 1.6 |
| `fsync` of each file | 1.81, 2.03, 2.07, 2.78 | 2.6 to 2.9 |
| Batches (chosen) | 1.12, 1.14, 1.27, 1.28 | 1.3 to 1.6 |

`syncfs` also waits for other programs' writes, so after one that takes a second, or fails, each file is synced by itself. So are batches of fewer than 32 files,
downloads with fewer than 256 workers, and files outside ext4, XFS and Btrfs on Linux. A unit test checks the order of writes and syncs; no real power loss was tested.

## Several runs for one output

Four runs of `get -r` into one directory, as from overlapping timers, all failed: the first to finish a file renamed the partial name away. Worse, a third run could create
that name again, and the second then renamed the third's incomplete file and reported success. A test reproduces that without timing.

| Option | Five runs at once, 2,000 files |
|---|---|
| Compare the name with the open file, then rename | Still 1 to 3 failures in most runs. The name can change between the two calls |
| Rename to a private name, compare, rename again | The final name only ever gets a checked file. More failures, since the loser looks while the winner is between its renames |
| The same, and a run that loses its file downloads it again under a private name unless the result is there (chosen) | No failure or difference in 75 runs |
| `flock` on the partial file | Not built. It needs a second descriptor to check `close` before the rename, and other code on Windows |

The second rename has a price. 10,000 files of 4 KiB on 4 loaded cores, alternating, four runs each: 0.85 to 0.89 s before and after on tmpfs, with 9% more CPU; 0.97 to 1.05 s
before and 0.95 to 1.17 s after on ext4, with 14% more.
On an idle 32-vCPU machine with 14 servers, alternating, the medians of seven were 436, 463 and 455 ms before (92a8563) and 447, 463 and 502 ms after (fd5c050).

## A distant reader

16 files and 32 MiB at once were enough on loopback, but each file costs a round trip. The client's scheduler now bounds the bytes in
flight, so `get -r` starts up to 1,024 files, until they offer it 128 MiB. `BenchmarkGetTree` reads 2 GB through an emulated link of
1,000 Mbit/s, without TCP windows or loss. These are shares of that link, start included, on a heavily loaded machine:

| Files | Round trip | 16 files, 32 MiB | 1,024 files, 128 MiB |
|---|---|---|---|
| Log-normal, median 256 KiB | 20 ms | 98% | 99% |
| The same | 200 ms | 49% | 92% |
| 64 KiB | 20 ms | not run | 98% |
| 64 KiB | 200 ms | not run; at most 4% | 84, 92 and 85% |

The two slower runs stayed near 113 MB/s after their start. The cause was not found. On an emulated wide-area mesh of 10 processes,
4,096 files of 32 KiB took 6.6, 6.2 and 6.4 s with `-j 16`, and 1.9, 1.6 and 1.3 s with the default. The cost is memory: 260 MB for a mixed tree.

## An existing directory

`--delete` ran first, to free the name of a file that became a directory. A failed download then left less than before. Deleting only the
conflicting entries first has the same fault on a smaller scale. So a conflicting file is downloaded to a staging directory, and every deletion
waits for the last download. The price is that a failed run no longer withdraws retired files.

A link is replaced even if it leads to the right bytes, since the same run may replace or delete its target.

Refusing to touch any private key would stop the mirroring of source trees, which have test keys. File modes do not tell them apart under
`umask 077`. So a key is protected unless the archive has a file with its hash.

On exFAT, `README` and `readme` gave one file and exit code 0. Inode numbers are unreliable on such mounts, so `get` asks the file system: it creates one
name in a temporary directory and looks for the other. rclone's case-insensitive mount keeps both spellings after a rename, so the old one outlives that run.
