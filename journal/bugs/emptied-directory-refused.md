# A server refused its own emptied directory

Found by the operator tester, a model (`operator/emptied-directory-refused`).

**Symptom.** After `rm -rf data/*` under a running server, it refused the directory for good.

**Cause.** The stopping services wrote files there, and a directory with files and no marker counts as another program's.

**Fix.** Closing a volume marks it again if it is the same directory. `holdings.state` and `ledger.backup` also show that a server has used it.
**Rejected.** Stopping all writes after a failed check, which leaves the 2 s before the check. Accepting names such as `temporary` or `ledger`, which other programs use.

**Test.** `TestOwnDirectoryIsAcceptedAfterItsFilesWereDeleted`, seen failing without the fix. **Cost.** None.

The script passes with and without `--control` (one run each).
