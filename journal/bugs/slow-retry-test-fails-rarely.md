# The test of a slow server's first retry failed 1% of its runs

**Found by** a fixer, a model: `TestServerThatBecomesSlowIsMeasuredByTheFirstRetry` failed 3 of 300 runs.

**Cause.** It required exactly one failed audit of every auditor. In the traced failure, one auditor still had the server's old claim, passed a shorter audit, and so measured the server with no failure. The test was wrong.

**Fix.** It requires at most one failure of each auditor, and one of most.

**Test.** It passed 900 of 900 runs, and failed 6 of 6 with `isFirstRetry` disabled.
