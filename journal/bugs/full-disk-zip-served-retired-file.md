# A mirror with a full disk sent a retired file in a ZIP, and kept a purged one in its cache

**Found by** a model tester, in 3 of 3 runs of each. The ZIP was 200 and unmarked, while the file's URL was 410.

**Cause.** A listing of a past epoch came from the ledger, although the mark described the newer tree. `CheckWithdrawn` took every error but "retired" for "live", after a wait of 5 s.

**Fix.** A confirmed listing reads the tree of its [one view](../one-view-for-each-request.md). `CheckWithdrawn` passes only a file that is proven readable, by its hash or its path, and no longer waits for the ledger.

**Tests.** `TestEveryRouteGivesTheTrueAnswerOrAMarkOr503`, `TestMirrorThatIsBehindWithdrawsOnlyRetiredFiles`. Both scripts pass.

**Cost.** A mirror that is behind evicts the cached pieces of files that its ledger lacks, every 5 s.
