# Files that do not fit, and files damaged everywhere

## A file that does not fit

**Problem.** One failed allocation made a server full for 30 minutes. With 9 servers of 5 MB, 4 large ones and one file of 6 MB, small
files stayed at 4 holders for the whole 2 minutes after 3 large servers were killed. `TestAFileThatDoesNotFitBlocksNoOther` now takes 19 s in all.

| Option | Finding |
|---|---|
| Skip the shard | Blocks the shard's other files |
| Skip the file, as an ordinary missing one | Past 16 such files the inventory's epoch stays behind, and no new file gets credit |
| Attest the available bytes | Changes with every write, so every attestation would start a new plan |
| List the file as in a partial claim, and attest the shard as oversized (chosen) | Others move down the ranking at once. The list holds 176 IDs; past that, copies are kept without credit |

My first test passed on the old code: no shard happened to have all three killed servers. It now chooses them among one file's holders.

Full now means only that the margin is reached. The margin rose from 1% to 5%, still at most 256 MiB, so that a small server whose
remainder fits none of its files says so.

## A different damaged block on each holder

**Problem.** All five holders quarantined the file, and none had a copy 2 minutes later. All 15 copies of three files now return in a test of 8 to 14 s.

Serving the verified groups of a quarantined copy was not enough. The reader dropped intact groups that arrived together with a damaged
one, and never returned to a holder that had failed. Both changed.

Files up to 128 KiB have no stored tree, so a damaged copy proves nothing. Storing trees for them would cost an inode each and not help
existing data. Holders merge their copies by chunk instead. Such a file is unreadable until that repair.

## Descriptors for syncing

Linux reports a writeback error to descriptors that were open when it happened, and to a later one only if nobody has seen it. The store
closed each file and reopened it, or the volume, to sync. That affected batches, pins, state files, rebuilt trees and the adoption index.
One descriptor for the whole store would report an error to only one of several concurrent uploads. Each batch now opens its own
before its first write, and keeps up to 64 files open. The test models these rules; no real device error was injected.

## Receive cap

Slowing the reads of a response leaves the read-ahead and socket buffers uncapped, and makes good mirrors look slow. A download therefore
waits before it requests each range. Refilling 9 MB under a cap of 1 MB/s ran at 0.94 MB/s after the first burst, start included, against 31 MB/s without a cap (one run each, loopback).
