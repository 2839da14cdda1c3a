# One hung server delayed a large `publish` by 30 s

**Found** by the command-line tester, a model. With 1 of 4 servers paused, a save of 5,000 files took 32 s whenever its change
went to that server.

**Cause.** The hedge of a large change waits a second for each 32 KiB, since every server that gets it forwards it. Only the
request's timeout ended the wait.

**Fix.** While a large change waits, its server is probed every second. After 3 s without an answer or a write the request ends,
and another server gets the change. Each silent server adds a second for the next, so that a slow path cannot make all look hung.
Rejected: submitting to a signer of a receipt, which does not help a retirement, or a server that hangs later.

**Test.** `TestLargeChangeLeavesAServerThatHangs`, seen to time out without the fix. `cli/paused-server-stalls-publish` passes,
unchanged, with and without `--control` (one run each).

**Cost.** One small request a second for each waiting large change.
