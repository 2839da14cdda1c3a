# One failed `stat` let a command replace a private key

**Found by** the second clients tester, a model.

**Cause.** The guards of `get -r` and of output files took any error for an absent file.

**Fix.** Both return every other error.

**Test.** `TestOutputGuardReportsAFailedStat`. Only the tester's script, which injects `EIO`, covers `get -r`.

**Cost.** None.
