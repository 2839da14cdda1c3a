# Runs for the admitted limits

A model made these on one loaded machine. The IDs are those of the [admitted limits](admitted-limits.md).

## P4 without inodes (J72)

Each mesh had one server for each operator, the default policy and 200 files with 7 holders. Some servers had their data on a tmpfs, whose last inodes were taken just before others were killed.
Four servers stayed writable. For the comparison, the reserve of inodes and the record of a refused write were disabled.

| Servers | Without inodes | Killed | Last file back at 4 holders, after the kill | With the fix disabled |
|---|---|---|---|---|
| 14 | 4 | 6 | 60 s and 59 s | 81 s |
| 22 | 10 | 8 | 50 s | 8 files still had 3 holders after 230 s |

Each figure is one run. The second row shows the inferred cause, and that the fix ends it.

## Memory (J36)

8 servers ran for 22 minutes under `--accelerate 10`, with 190,000 requests, 730 replacements and retirements, and 47 restarts of four of them.
On the other four, the live heap rose from 6 to 19 MiB, and had not levelled off. Goroutines and descriptors did not grow beyond noise.
In one server's profile, 9 MB of that growth were the database's cache and memtables, and 4 MB the cache of manifest pages. Both have fixed limits.
After the writes had stopped, each of the 8,586 stored objects was a listed version.

## The test network's files (J77)

`strace` of `up --plan-only` showed an `fsync` of each file that a restart reads, then its rename, then an `fsync` of its directory: the state, the archive file, and each server's key and configuration.
No power loss was simulated.
