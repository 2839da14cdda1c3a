# Making uploads durable

## Problem

A receipt promises durable bytes, and objects are one plain file each. One fsync per file from one writer gives 900
files/s. A single save must also stay fast while hundreds of servers share a test disk.

All figures: 32-vCPU AMD EPYC, ext4 without a journal on a virtual disk, other test meshes running (load average 40 to
180). Each is one run, so gaps under 30% are ties. `go test ./internal/objectstore -run - -bench 'Sync|LargeObject'`.

## Small files: concurrent fsync against syncfs

Both use two rounds for a batch: contents and pin, then names. Files of 16 KiB, durable and pinned, in files/s:

| Stores on the disk | Files in a batch | 16 concurrent fsyncs | syncfs |
|---|---|---|---|
| 1 | 1 | 302 (3.3 ms) | 148 (6.8 ms) |
| 1, beside a 100 MB/s writer | 1 | 205 (4.9 ms) | 130 (7.7 ms) |
| 1 | 16 | 1,545 | 1,687 |
| 1 | 128 | 2,640 | 3,643 |
| 1 | 1,024 | 2,911 | 5,685 |
| 24 | 500 | 8,699 | 7,016 |
| 200 | 8 | 2,552 | 3,785 |
| 200 | 24 | 2,651 | 4,067 |
| 200 | 60 | 3,537 | 6,466 |

Choice: fsync below 64 paths, syncfs from there. A single save never waits for other programs' dirty pages, and a bulk
batch gains up to 2x. The guess that syncfs collapses when many servers call it was wrong: with 200 stores it is faster.

The disk takes 7,000 to 9,000 such files a second in all. Seven replicas on this one disk therefore cannot exceed about
1,200 certified files/s. On separate machines, 5,000 files/s needs 35,000 file writes a second, which 7 servers at 5,685
just reach. Pack files would be faster, but objects must stay plain files.

One round (rename first, then sync everything) was rejected without a measurement: a crash could leave a partial file
under a final name, and the inventory trusts names and sizes.

## Large files: a pipeline that gained nothing

Commit 27109bc moved SHA-256 to a second goroutine and started writeback every 8 MiB. A 512 MiB object, alternately, in MB/s:

| | Disk | tmpfs, load average 585 |
|---|---|---|
| One goroutine | 479, 497, 527 | 217, 321 |
| Pipeline | 457, 436, 439 | 174, 303 |

It was removed. 500 MB/s fills a 4 Gbit/s link. An idle machine with a faster disk may favor it; that was not measured.

Storing a 5 GB object allocates 368 KB in all (`go test ./internal/holdings -run - -bench HugeObject`).

## Pins

A pin is a file of IDs named by its epoch and hash, synced with the batch's first round. Memory holds only the names,
since only deletion reads the IDs. It is durable before any object has its name, so it also lists the orphans to delete
when it expires, with no walk. The alternative, deleting whatever the ledger does not know, would empty the disk of a
server whose ledger was discarded.

The crash test fails every mutation in turn. It found that a repeated upload synced the name of an existing object but
not that of its tree.

## The threshold, by CPU time

On 600 servers a push has about 58 files, just below the threshold of 64 paths. A lone one took about 110 `fsync` calls, each of which blocks a thread and waits for the device several times.
`benchmarkBatches` with one store and 58 files of 2,500 bytes, on two processors, alternately, at a load average of about 150:

| Threshold | CPU µs of the process for each file | Files a second |
|---|---|---|
| 64 paths | 593, 866, 1,245 | 457, 450, 284 |
| **24 paths** | 267, 313, 350 | 1,212, 676, 522 |

That leaves out the kernel's own threads, which do more of the writing for a `syncfs`. Seven copies multiply the difference.
At 16 files the two were equal above, and a save of a few files must not wait for the dirty pages of other programs, so the threshold is 24.
