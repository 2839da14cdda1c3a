# Frequent restarts kept purged bytes

Seen once by the core tester, a model: 4 of 5 servers kept purged bytes for over 60 s.

**Cause.** The collector's first pass precedes the end of the catch-up, and skips purges. The next came 30 s later, so a server that restarted sooner never deleted them.

**Fix.** The end of the catch-up starts a pass. It costs one pass for each start. A server process that had missed a purge deleted the bytes 30.1 s after its start without the fix, and 0.2 s with it (one run each).

**Test.** `TestPurgedBytesAreDeletedAsSoonAsTheLedgerHasCaughtUp`.
