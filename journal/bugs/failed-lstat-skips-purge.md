# A failed `lstat` made a purge skip a file

Read from the code by the core tester, a model. Reproduced in a package test, and not on processes.

**Cause.** `hasAnyFile` took any error for absence. The collector then recorded the purge as done, until the next change of the admins or restart.

**Fix.** A removal deletes the other objects and returns that error, so the collector retries. A failed batch no longer ends the scan of purges.

**Cost.** While the error lasts, each pass scans every purge, and pins behind an unreadable orphan are not released.

**Test.** `TestRemoveReportsAFailedLstat`.
