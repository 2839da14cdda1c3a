# One server, several disks

The author and tester of this design is a model. No second model has reviewed it.

## Problem

A data directory was one volume, so a mirror with twelve disks needed RAID or twelve servers. One type, `holdings.Service`,
had 171 methods, and the object store called POSIX directly, so neither had a place for a second disk.

## Restructuring first

The service became one part for each job, built in dependency order; the largest has about 20 methods. The receiver and the
backend became packages. The goal was no growth, and it was missed: 5,869 lines of code without comments became 6,141,
mostly struct declarations, wiring and the backend's interface.

## Where an object goes

| Option | Result |
|---|---|
| The disk with the most space | Not built. A failed disk would leave scattered losses in every shard, and an inventory expresses only about 6,000 |
| A saved table from prefix to disk | Not built. The table is further state to lose, and a full disk needs a search anyway |
| Rendezvous hashing of the first byte, and a search in that order | Built. It has no state. Adding, draining and the duplicates of a returned disk are one mover |

With 256 prefixes, twelve equal disks should differ by about 20% (calculated). A full one spills to the next rank.
`storage.quota` stays with the data directory: `join` sets it, so as a total it would have made `disk add` add nothing.

## A disk that hangs

A blocked system call would hold a prefix lock, the scan of the inventory or the scrubber for good. So each call on a further
disk runs on its own goroutine and buffer. The data directory has no such guard, since the ledger is there.

Open, read from the page cache, and close. `go test ./internal/storage/objectstore -run - -bench 'Read$'`:

| | Data directory | Further disk |
|---|---|---|
| 4 MiB, every read guarded; one run on a loaded machine, tmpfs | 542 µs | 1,467 µs |
| 4 MiB, `RWF_NOWAIT` first; quiet machine, ext4 | 264, 263, 253 µs | 310, 298, 317 µs |
| 10 KB, the same | 4.9, 5.8, 5.8 µs | 11.6, 10.8, 11.5 µs |

A marker file replaces a lock, whose descriptor would need an owner across restarts of the services.

## Group commit gained nothing

The guess was that concurrent small batches wait for each other's `fsync` calls. Commit be49a845 let them share one `syncfs`, on the
oldest descriptor among them. Files of 10 KB a second, three alternating runs, `-bench Ingest`. The first rows are from a quiet
32-core machine with ext4 without a journal, where "shared" also had the code for several disks; the last from a loop device on a loaded one.

| Writers × batch | Separate syncs | Shared |
|---|---|---|
| 1 × 2,048 | 8,243, 8,130, 7,851 | 10,062, 7,647, 7,664 |
| 4 × 256 | 17,972, 15,251, 15,489 | 20,230, 13,575, 14,246 |
| 4 × 16 | 5,157, 4,681, 5,501 | 5,203, 3,297, 3,819 |
| 32 × 4 | 3,208, 2,374, 2,694 | 3,182, 2,468, 3,643 |
| 4 × 256, on four further disks of that one volume | | 13,020, 9,948, 10,920 |
| 4 × 16, with a journal | 3,462, 3,674, 4,831 | 3,762, 5,288, 4,536 |
| 32 × 4, with a journal | 6,462, 6,050, 8,681 | 4,004, 5,851, 7,324 |

It was removed. The size of a batch decides the rate, so callers pass 256 objects or more, from several goroutines.

## Real mounts

`TestRealMountsFailDuringUploadsReadsAndAudits` unmounts, shuts down and freezes ext4 on a loop device during a publish and continuous
reads, and mounts an old image. No read failed and no server was excluded. A mutation test showed that the stress test of moves
missed a lookup that races a move, so that race has its own test.
