# Remembering the hashes of local files

## Problem

An unchanged `get -r` read every byte, and computed BLAKE3 and SHA-256 on one core for each file: 1.3 to 1.8 s for 1 GiB, against rsync's 0.3 s. `verify` of 4 GiB took
11 times as long as b3sum. `publish` read everything three times. The cache has to serve concurrent processes, survive a crash, a full home quota and damage, and take no memory for 2 million files.

## Options

Only the last two were built. The others were rejected from their designs, without measurements.

| Option | Result |
|---|---|
| Pebble, which the program already links | One process at a time, and a failed write of its log ends the process. A full home directory would break `get` |
| bbolt | One writer process. Its pages have no checksums, and its mapping counts as resident memory |
| SQLite without cgo | Fits, but is a very large dependency for one table, and needs working locks in an NFS home |
| One sorted index for each tree, as in git | `get` of one file would rewrite the index of a million, and a killed run would keep nothing |
| A levelled hash table in one file, in which keys that share a bucket share all lower ones | That allowed a mutex for each bucket of level 0. Collisions were then correlated: 518 of 2 million entries were evicted |
| The same with an independent bucket in each level, and one mutex (chosen) | 0 of 2 million lost. 510 MiB, and 17 s to store and look up all of them on one core of a loaded machine: 4 µs for each operation |

`BenchmarkTwoMillionEntries` gives the last figures. The one mutex was then replaced by a compare-and-swap of the slot, so that an entry that is already known takes no lock. Keying the buckets by a hash of the path was rejected, since every stored file would dirty a random page, and each `syncfs` of the download would write those.

## Racy entries

git compares a file's time with that of its index, which is on the same file system. A publisher's source may be read-only, so the cache uses this machine's clock, with 10 minutes of slack
outside local file systems. A rule without any clock, two observations of one change time a tick apart, would have made every first read wait for a tick.

That rule alone would never store a file that was just downloaded, and the first update would read everything. But `get` gives each file the archive's old modification time,
and any write sets both times to one value. So such a file is safe at once, unless a program restores the time within the same tick.

The first version read that metadata by the final name, after the rename. A tester, a model, found that this gave wrong bytes with exit code 0: if another run renamed a version with the same
size and time in between, its inode got this run's hash. Comparing inode numbers would not do, since they are reused. The file is now held open across the rename, for two more system calls.
`TestConcurrentVersionsWithOneSizeAndTimeNeverShareAHash` failed before that.

## One hash on all cores

The library's hasher is parallel only within one write, so one core would copy all the bytes. `content.ComputeID` hands out blocks of 256 KiB in order, and each goroutine reads its own.
`verify` of 1 GiB in memory took 0.25 to 0.33 s with its queries, and b3sum 0.24 to 0.30 s, alternating three times on a loaded machine.
SHA-256 is computed only for a reference `sha256:HEX`. Each holder checked it against the bytes before it signed its receipt.
