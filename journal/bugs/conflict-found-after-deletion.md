# `publish` passed its dry run, deleted, and then failed with a conflict

**Found** by the clients tester, a model. A directory became a file, but an excluded `.DS_Store` kept the directory. The update
stayed half applied at every attempt.

**Cause.** Any deletion under a new file excused the check that the path is no directory.

**Fix.** The listing of extra paths refuses a kept path under a source file, and names both. That is part of the plan, so a dry
run reports it and nothing changes.

**Test.** `TestExcludedPathUnderANewFileIsAConflictOfThePlan`, seen to fail without the fix.
`clients/conflict-found-after-deletion` passes, unchanged, with and without `--control` (one run each).

**Cost.** None.
