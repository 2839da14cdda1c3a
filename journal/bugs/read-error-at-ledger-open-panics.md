# An I/O error while the ledger opened ended the process

**Found by** the core tester, a model: `core/read-error-at-ledger-open-panics`. One `EIO` from `getdents64` gave `integer divide by zero` in Pebble.

**Cause.** `pebble.Open` flushes the log, which starts background work. If a later step fails, it frees the file cache that this work uses.

**Fix.** Once an opening has created a file, `failStopFS.List` records an error as the database's failure and returns no names. `pebble.Open` then succeeds, and the ledger closes it in order and reports the error.
That listing is the only step after the flush whose error still reached Pebble. Every store opens through `openPebble`.

| Tried before | Result |
|---|---|
| Withhold the compaction scheduler's grant | The statistics collector panicked instead |
| A first opening without background work, to flush the log | The script passed once, and later showed the panic in 3 of 3 runs. The stacks were in a compaction: `replayWAL` forces the flush of even an empty memtable, so the second opening started one. The test had failed only the first opening |

**Test.** `TestFailedOpeningLeavesNoCompaction` fails each listing in turn, in virtual time. It panicked without the fix. The script passes 12 of 12 runs, and its control passes.

**Cost.** None known.
