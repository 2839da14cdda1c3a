# A saved file was unreadable once other reads had used up the search limit

**Found by** a tester, a model: `admitted/stranded-file-read-fails`. A file on ranks 15 to 18 got 503 from 1 of 3 servers after 200 reads of unreachable files.

**Cause.** `joinSearch` refused a whole search at the shared limit, including the 32 servers that need no reservation.

**Fix.** Every search may ask those 32, in the order of placement, which is the order of an upload's substitutes. The limit applies to the rest.
The table of shared searches has its own bound of 4,096. A further search is private to its job.

**Rejected.** Listing the signers of receipts: that needs an index by object in every server. Waiting for the limit: reads of unreachable files would keep it full.

**Test.** `TestSearchPastTheLimitAsksOnlyTheFirstRanks` failed before the fix. It replaces a test that expected no request past the limit.
It also requires that a second read of the same object sends none. `TestSearchTableIsBounded` covers the table.

**Script.** 0 of 3 reads fail. The control passes.

**Cost.** Past the limit, each further unreachable object costs up to 32 requests in 10 s, in place of none.

**Limit.** A file more than 32 ranks beyond its listed servers still depends on the shared limit.
A fix is left to try: queue such searches in order of arrival, which would help after a finite burst. Not attempted.
