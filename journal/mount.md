# A mount

A model wrote this code and its tests, and took these figures. The times of three seeds are in [the manual](../docs/manual/clusters.md#speed).

**Problem.** Cluster jobs open files through POSIX, and could only download them whole first. The targets: a cold read of 1 GiB and a cold `tar` of
20,000 chunks in half the time of `rclone mount`, a cold `ls -l` of 12,000 files in 1 s, and a cached file at 80% of a local file's rate.

"Shared" below is `benchmarks/mount.sh`, or its mesh, on a machine of 32 cores with a load of 30 to 106 (Linux 7.3). "Separate" is a virtual machine that ran nothing else (Linux 6.18).

## Design

| Choice | Why | Rejected, on paper |
|---|---|---|
| go-fuse's raw interface | No cgo. Its default of ENOSYS makes the kernel handle open, flush, lseek and locks alone, so a cached file costs no request | Its node interface, which answers flush and keeps a second tree |
| Always `fusermount3` | Root and other users run the same code | The mount system call for root |
| Entries and pages never expire; a poll invalidates retired files | The epoch is fixed. A check at open would miss open and mapped files, and cost a request | A timeout, which does not drop pages |
| `stat` finds a retired file, and its read fails | `os.path.isfile` turns EIO into "absent" | EIO from the lookup |
| A signal ends only the wait in an outage | Programs do not expect EINTR from `stat` | Cancelling every request |

Two mistakes were found before the first commit:

- The kernel looks up one segment at a time. `Snapshot.Stat` called a wholly retired directory absent, so Zarr would have filled its chunks with zeros. `--files-from` had the same bug, and now uses the same check.
- Inode numbers were first a hash of the path, to be stable. `cp -r` visits files by inode number, which would have defeated the read-ahead. They are now a counter.

## Cold reads

Shared, in seconds:

| | 1 GiB | `tar` | `ls -l` |
|---|---|---|---|
| `Snapshot.Open` for each request, before the content cache; one run | 17.6 | 3.05 | 1.04 |
| Through the content cache and its read-ahead; one mesh | 3.62, 3.69, 3.47 | 3.09, 3.41, 3.27 | 0.46, 0.60, 0.72 |
| rclone 1.60; one run | 8.2 | 537 | 32.5 |
| Limit at 4 Gbit/s | 2.1 | 0.4 | About 0.2: the start, and a few round trips |

The separate machine was slower: 4.3 to 13.2 s for 1 GiB, so the target is missed in all six runs. In three of them its host withheld 400 to 820 s of vCPU time, but the other three took 4.3, 4.7 and 7.3 s.
The cause is not established. Every 128 KiB needs two wake-ups, which are slow there: a new mount with all bytes cached took 0.9 to 4.1 s, and rclone's 2.8 to 7.0 s, against 0.7 and 1.6 s on the shared machine.
A reader that waits for one late piece catches up only at that rate. `get` of the same data set varies from 3.4 to 5.6 s with the seed, which selects the holders.

A later trace showed the cause on a quiet machine. A read-ahead of 256 MiB is 0.6 s of the link, less than the first piece from the next region takes, so distant holders sent late and little.
They were also given the very next pieces, for which the reader then waited. The read-ahead is now up to 512 MiB, and a slower holder takes [later parts](../docs/design/bulk-reads.md#assignment).

| Seconds for 1 GiB, with the start of the mount | |
|---|---|
| Separate, seeds 9411 to 9413: b6678335 | 4.80, 3.71, 3.85 |
| 3da135be, which also has [fewer connections](bulk-downloads.md#where-the-time-of-a-large-file-goes) | 3.68, 3.56, 3.94 |
| The same, but every holder takes its oldest parts | 3.57, 3.61, 4.95 |
| Shared, without later parts and with a margin of 2: 256 MiB; 512 MiB | 5.24, 5.43; 3.69, 4.03 |

The old commit was much faster than in the six runs above, so most of their excess was the host's.

## Walks

`find` over 20,000 chunks in 650 directories waited one round trip for each directory. A snapshot now scans the manifest ahead after three listings in ascending order,
by 8 entries for each listed one. Separate, the same seeds, c73064d5 against 5fc380c7: 10.7, 12.2 and 10.9 s became 1.5, 0.9 and 1.2 s.
It received 3.2 to 5.1 MB instead of 2.5, since a scan overlaps the walk's own queries and passes the end of its directory. `tar` did not change: its read-ahead already fetched those pages.

## A cached file

Shared, 1 GiB with `dd bs=1M`, in seconds:

| | Seconds | Bound by |
|---|---|---|
| ext4, from the page cache | 0.14 to 0.16 | One copy, from large folios |
| The mount, from the page cache | 0.23 to 0.27; 0.21 from the third read | The same copy, from pages of 4 KiB: 57% of the samples. No request reaches the process |
| A new mount, with the content cache in memory | 0.54 to 0.75 | `dd` itself is busy all the time, and copies for only 23% of it. The rest allocates and charges pages |
| The same with `read_ahead_kb` from 1,024 to 16,384, which needs root | 0.59 to 0.73 | The same. The guess that 128 KiB of read-ahead was the limit was wrong on this machine |
| The same with four readers of a quarter each | 0.18 to 0.30 | Four cores allocate |
| A new mount, from the disk | 1.13 to 1.51 | Two requests in flight. ext4 took 0.41 to 0.55 |
| The same with `FADV_WILLNEED` for cached pieces (23c08d11, removed) | 1.10, 1.39, 1.20 | Alternating with 1.14, 1.13, 1.42 without it |

**What stands in the way.** FUSE has no large folios on these kernels, so even a hit in the page cache has about 50 to 65% of ext4's rate. It equals that of tmpfs, which has small pages too.
Passthrough would give all of it, but needs `CAP_SYS_ADMIN` and one backing file for each file, and the content cache is a ring.
The kernel would also read that file without the cache's checksum, so damage would become a wrong byte. A splice skips the checksum too.

Two ways to fill the kernel's pages from several threads were rejected:

| | Why |
|---|---|
| `FUSE_NOTIFY_STORE`, on paper | It locks each page uninterruptibly. A process that is killed while it waits for a page of a pending read could never exit |
| The process calls `FADV_WILLNEED` on its own mount, up to 16 MiB ahead (e35d4ccb, removed) | Shared, two runs against one: a new mount took 0.47 and 0.43 s against 0.73, and from the disk 1.30 and 1.87 against 1.15. A cold read took 4.7 and 5.2 s against 4.1, probably because unordered requests split its run |

## Not tested

Every mount was made by root, through `fusermount3`: `/dev/fuse` had mode 0600. It still has, so an unprivileged user cannot open it here. For another user only the refusal was seen, and a read through `--allow-other`. The Slurm script ran under bash, without Slurm.
