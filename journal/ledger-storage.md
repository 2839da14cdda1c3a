# The ledger on Pebble

## Problem

A server must open 2 million entries at once, in little memory, apply 5,000 operations a second, and never exit or answer wrongly
because of its disk. Figures are from `BenchmarkScale` ([manifest-sync.md](manifest-sync.md)) on an overloaded machine, so they
are CPU time and bytes, from single runs.

## The block cache was empty

With a 4 MiB cache and a 4 MiB memtable, checking and committing 5,000 adds cost 1,130 ms of CPU at 200,000 entries. The profile had
44% in `Get`, most of it reading filter and index blocks. Pebble reserves its memtables from the block cache, so none was left. Two
changes, measured together: the cache size includes two memtables, and a publication's IDs are looked up in key order with one
iterator, so each filter is loaded once. The cost fell to 437 ms at 500,000 entries, and was 440 ms at 2 million.

## Write amplification

500,000 entries; each variant ran once, at the same time as the others.

| Variant | Written per 5,000 adds | Import: written, CPU | Disk per entry | Cold path lookup |
|---|---|---|---|---|
| Plain | 20.0 MB | 643 MB, 12.9 s | 326 B | 49 us |
| Values of 512 bytes or more in blob files | 15.1 MB | 406 MB, 9.8 s | 325 B | 60 us |
| Blob files, compression | 11.8 MB | 318 MB, 9.4 s | 274 B | 72 us |
| Blob files, level 0 threshold of 8 | 12.7 MB | 374 MB, 9.8 s | 326 B | 71 us |
| **Blob files, 16 MiB base level** | 13.3 MB | 330 MB, 8.2 s | 326 B | 64 us |

Compression and the higher threshold lost because reads are the main job. The choice still makes a cold lookup slower than plain
Pebble does; a warm one (4 us) never reaches Pebble. At 2 million entries a bulk publish writes about 20 MB per 5,000 files,
roughly 8 times the new data. The random keys of the two hash indexes are the likely cause, and the next thing to shrink.

## Write errors

Pebble calls `Fatalf` on a failed commit, and panics on a failed log rotation. A fault test showed that this panic cannot be
recovered: it unwinds through an unlock of an unlocked mutex. So Pebble never sees a write error. A file system wrapper retries while
the disk is full, with reads continuing. After any other error, and after any failed sync, it records the failure and drops all later
writes, which leaves the directory as a crash would. Opening needs space, so on a full disk the ledger opens read-only.

The tests cut the power at each of about 140 file operations of a workload, and fail each in turn. The second found one error that
the wrapper still passed on: the removal of a recycled log.

## A wrong answer from a damaged file

The assumption was that Pebble's checksums turn all damage into errors. The bit rot test disproved it: the ledger opened at the
newest epoch, and a SHA-256 lookup of a live file found nothing. Pebble treats damage at the end of its MANIFEST file as an
unfinished write, drops the flushes recorded there, and replays the later log over the gap. Each batch now deletes the previous
batch's sequence key and writes its own. A gap leaves a key behind, and `Open` returns `ErrCorrupt`. Damage at the end of the log
still gives an older, consistent epoch, which catch-up repairs like any old disk.

## Not solved

Every certificate is kept: about 8.7 KB each with 150 voters, or 4.6 GB a year at one epoch a minute.
