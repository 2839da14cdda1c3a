# Keeping every server's state cheap

## Problem

Among 1,300 servers, 43 attestations with 300 verdicts arrive each second, and the whole idle server has 0.5% of a core,
which is 5 ms a second. Every read asks for a file's holders.

## Structure

Attestations queue and are applied once a second; evidence wakes the loop at once. Only servers with a new input or an
expiry are reviewed, and a snapshot shares every unchanged status by pointer (10 KB for each snapshot, against about
400 KB by value).

| Index from shard to servers, by calculation | Cost |
|---|---|
| None: test every server's bitmap | 1,300 cache misses for each read |
| A list for each shard | 300 KB, but 23 MB if 700 servers claim everything, and one change rebuilds all of it |
| **One word for each shard and 64 servers** | 2.7 MB whatever is claimed. A change rebuilds one block of 21, on first use |

## Tuning

A profile of the first version put a quarter of the tracker's time in comparing 2 KiB bitmaps, since each attestation
decoded its own copy of an unchanged set. Three changes went in together: sets are interned, so equality is one pointer
comparison and a node keeps one copy; a verdict that only renews a pass causes no review; and a lookup skips the bitmap
when the index has already answered.

`go test ./internal/audit ./internal/attestation -run '^$' -bench .`, old and new alternately, on a 32-core machine with
a load average near 400, so the absolute values are high.

| Benchmark | Before | After |
|---|---|---|
| One second of 1,300 servers | 2.9, 2.3, 3.2 ms | 1.6, 1.3, 1.5 ms |
| The same, with every set of auditors recomputed | 4.5, 4.8, 4.8 ms | 4.7, 3.0, 3.6 ms |
| Holders of a random file | 2.1, 2.6, 3.1 us | 1.4, 1.5, 1.0 us |
| Decoding one attestation (606 bytes) | 37, 27, 29 us | 33, 31, 25 us |

Interning costs decoding nothing measurable. What remains in the tracker is cache misses, and the reviews that each
heartbeat epoch causes, because the tracker cannot tell that an epoch added no file.
