# One reader could use up the search, the event log and the download counts

**Found by** model testers, as leads: a glob of 210 bytes takes 0.5 s for one block of paths.

**Cause.** The shares of the CPU were spent in the order of arrival. A search checked its deadline only between batches of 64 blocks, and its 5 s on 4 cores then refused everybody for 200 s.

**Fix.** Clients take turns in [one kind of queue](../request-budgets.md). A search checks its deadline before each block and each data set, and stops before its charge would make the next request wait over 10 s. Its page then links to the remaining paths, and counts the remaining data sets as missing.

**Test.** `TestFloodOfOneClientLeavesAnotherItsShareOfTheCPU`, `TestWorkWithinItsAllowanceRefusesNobody`, `TestSearchCountsTheDataSetsBeyondItsDeadline` and `TestSearchStopsInsideABatchAtItsDeadline`. They test new functions, so they do not run on the earlier code.

**Cost.** Once the share is used up, a page of results covers about 1 s of CPU time.
