# An interrupted commit deleted the pages of an open stage

**Found by** a model tester of [the faster ledger](../ledger-of-a-bulk-load.md), before any release had it. A server crashed while it stored the end of a large stage, and a recovery
continued from that disk. Ten minutes later the server, still verified, answered the repeated `publish` with HTTP 500 (2 of 2 runs on real processes).

**Cause.** A large epoch is stored in two steps: a batch, and then tables with the index and the head. The batch must be harmless without the head. It had the list of the stage's pages,
which the collector deletes unread. That is right only if the epoch takes effect, and the recovery skipped it. The batch also left that epoch's certificate, as it had for a rebuild of the index.

**Fix.** Those lists, the certificates and the changes of voters are written atomically with the head.

**Test.** `TestRecoveryAfterAnInterruptedCommitKeepsItsStage`, which failed with a missing page before the fix. The tester's script then passed (one run).

**Cost.** One more small table for each large epoch.
