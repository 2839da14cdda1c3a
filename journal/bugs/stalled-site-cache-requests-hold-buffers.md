# Each stalled request to a site cache held a buffer of 128 KiB

**Found by** a model tester, as a lead from the code: 2 GB at 16,000 connections.

**Cause.** The handler had a write buffer outside every bound.

**Fix.** Beyond 256 responses at once it buffers one block, as the copy that feeds it already did.

**Test.** `TestStalledSiteCacheRequestsHoldLittleMemory` fails without the fix, with 162,484 bytes for each request.

**Cost.** Smaller writes beyond 256 concurrent responses.
