# Concurrent S3 listings exhausted a mirror's memory

**Found by** a model tester: `serving/s3-listings-exhaust-memory`. 4,000 clients took a mirror to 780 to 980 MiB, and killed it in half of the runs.

**Cause.** A page was charged only after it had been built and encoded, and nothing bounded the pages in progress. The first pass of an HTML listing had the same fault.

**Fix.** Both run in the slots of one queue, which an S3 page keeps until its encoding is charged. See [Request budgets](../request-budgets.md). The second pass of an HTML listing reads 128 entries at a time, so its charge covers the longest paths.

**Test.** `TestConcurrentListingsAreBuiltAFewAtATime` fails without the fix. The script passes: 207,103 responses, with a peak of 274 MiB.

**Cost.** A mirror's listings use at most half of its cores, or 4.
