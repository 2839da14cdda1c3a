# Writing files without stalling the network

## Problem

`get -r` gave each of 1,024 workers one file from its request to its rename, so a file that waited for a sync held back a request. Each took about 20 system calls,
two renames among them. 37,000 chunks cost 17 to 21 CPU-s. Large files were written in order, which leaves distant holders unused.

The limit on this machine is about 51 µs for each file of 10 kB on one core and tmpfs, three quarters of it in the kernel. The kernel locks a directory for each creation and rename,
so one directory takes about 19,000 files a second on any number of cores. Files of 25 kB at 1 Gbit/s need 5,000.

All figures here are from a machine with a load average of 35 to 90 on 32 vCPUs, and ext4 without a journal. The author is a model.

## Small files

`BenchmarkSmallFiles` saves 37,000 files from memory, with `GOGC=400`. Seconds, alternating, two runs each:

| Design | tmpfs, 32 in a directory | tmpfs, one directory | ext4, 32 in a directory | ext4, one directory |
|---|---|---|---|---|
| Each of 64 receivers creates its file; one stage syncs and renames (bfe7bb4c) | 1.28, 1.17 | 2.89, 3.20 | 1.52, 2.55 | 3.15, 2.12 |
| Receivers copy the bytes; a stage creates them, sorted by directory (chosen) | 1.02, 1.42 | 2.24, 2.01 | 1.62, 1.77 | 2.25, 2.83 |

I expected the sorting to halve the time. Only one column shows a gain beyond the noise. On one core it took 1.89 s against 2.30 s, since a directory is opened once for each run.
It was kept for that, and because a receiver never waits for the disk.

A small file has a private name from the start, which saves the second rename. The price is that a killed run downloads its uncommitted files again: 11,715 of them in one trial.
`O_TMPFILE` was rejected, since each file would hold a descriptor until its sync. One directory for all partial files was rejected, since a rename between directories takes a lock of the whole
file system, and a file would inherit the wrong group, ACL or striping.

The old rule that stopped batching after a `syncfs` of over 1 s is gone. A slow sync now only makes the next batch larger.

## Resuming a file with holes

| Option | Result |
|---|---|
| Truncate to the contiguous part after a failure | Does nothing after SIGKILL. Without working locks, it could cut off another process's bytes before that one's rename |
| Resume at the first group of zeros | A file that has zeros starts again there |
| A trailer in the partial file | Makes it full-size at once, which FAT and NTFS fill with zeros |
| Record the offset in the lock file (chosen) | Also works after SIGKILL. After a power loss it may be ahead of the data, hence the second attempt from 4 GiB earlier |

The lock is a file of its own because SMB makes `flock` mandatory for other descriptors, and the partial file must be closed, to see its errors, before its rename.

At first a resumed file had its own call of `ReadFiles`. Such a call fails at once if it starts during an outage, so the offset is now predicted when the file is requested.

## At scale

296,000 chunks, 2.93 GB, to ext4 at 1 Gbit/s from 28 servers, one run each:

| Version | Download | Peak memory | `verify` |
|---|---|---|---|
| First, on a mesh that had just started | 45.5 s | 364 MiB | 10.6 and 13.6 s |
| The same code, again | 29.3 s | 233 MiB | |
| A heap target of 160 MiB, 12 MiB of cached pages, changes of the download queue, and one lock for each run of files | 28.1 s, 83% of the link | 208 MiB | 4.2 s |

The memory changes were not measured one by one. A dump of `verify` showed 29 of 32 goroutines waiting for the mutex of the result.

With the client's interface down for 310 s in the middle of 39,933 files, the command ended 6 s after its return, with every file correct.
