# The dashboard's `get` commands failed below `sha256:NAME`

**Found by** the clients tester, a model: `clients4/dashboard-command-fails-below-hash-like-directory`. They exited 2 and 3 for a saved directory and its file.

**Cause.** Every path with such a prefix got a leading slash, which the client accepts only for a top-level file.

**Fix.** Only a top-level file gets it.

**Test.** `TestDashboardCommandsWriteTheFile` has such a directory, and failed without the fix.

**Cost.** None.

**Script.** It passes, and so does its control.
