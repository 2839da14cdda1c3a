# An I/O error while the ledger opened ended the process

**Found by** the core tester, a model: `core/read-error-at-ledger-open-panics`. One `EIO` from `getdents64` gave `integer divide by zero` in Pebble.

**Cause.** `pebble.Open` flushes the log, which starts background work. If a later step fails, it frees the file cache that this work uses.

**Fix.** A first opening, with compactions and statistics off, flushes the log. The second has nothing to flush.
Withholding the compaction scheduler's grant made the script pass, but the new test then showed the same panic in the statistics collector.
Turning statistics off for good was not tried: compactions use them to reclaim deleted pages.

**Test.** `TestFailedOpeningLeavesNoCompaction` panicked without the fix.

**Cost.** One more opening of Pebble at each start. Not measured.

**Open.** The script passed once with this fix, and showed the same panic in a later run, at 59d69f1. That run was not diagnosed, and has no test yet.
