# One failed `stat` let a command replace a private key

**Found by** the second clients tester, a model.

**Cause.** The guards of `get -r` and of output files took any error for an absent file.

**Fix.** Both return every other error.

**Tests.** `TestOutputGuardReportsAFailedStat` and `TestFileIsNotReplaceableAfterAFailedLstat`.

**Cost.** None.
