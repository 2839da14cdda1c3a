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
  so neither can leave a hole in what the other renames.
- All access goes through `os.Root`.

Files are not synced: at the baseline figure of 5,000 durable files a second that alone would take 2 s. Repeating
the command, or `verify`, finds what a power loss damaged.
