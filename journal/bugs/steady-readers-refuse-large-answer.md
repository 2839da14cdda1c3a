# Steady readers made a server refuse large answers

**Found by** the consensus fixer, a model, as a [weakened promise](../changed-promises.md#slow-readers). While others read 32 MiB of large responses, a `/v1` answer or a dashboard page got 503.
A tester, a model, had a lead with the same cause: beside 70 slow readers, an S3 listing of 6,000 long names took 11 to 19 s, against 0.4 s.

**Cause.** Memory was the only storage for such a response. An S3 page was built with 1,000 keys, and then again with 48 or fewer, for each of many short pages.

**Fix.** A response without memory is copied to an unlinked file in the cache directory, and sent like a file's bytes. These files have a budget with the same rule as the memory: 1 GiB, or half of the spare space.

| Rejected | Why |
|---|---|
| Render each 16 KiB again | An answer depends on gossip and the clock, so the pieces would not match. Keeping its inputs keeps as much memory |
| Queue the request | Slow readers would delay it without a bound |
| Close the slowest reader | That [cut steady readers off](concurrent-listings-truncated.md) |

**Open.** Without spare space, after a failed write, or at 1 GiB, the earlier 503 remains: `TestKnownIssueSteadyReadersRefuseALargeAnswerOnAFullDisk`.
An answer that cannot be computed again must be stored until its reader takes it, so any bound on storage bounds the readers.

**Tests.** `TestLargeAnswersAreCompleteWhileOthersHoldAllResponseMemory` and `TestS3PageIsFullWhileOthersHoldAllResponseMemory` failed without the fix. `spill_test.go` also covers the bounds and a failed write.
Three earlier tests of the memory bound now run without a cache directory, with their assertions unchanged.

**Cost.** Only while the memory is full: one file for each response, and up to 32 MiB for the bodies that are being written. On a stalled file system, those requests wait, and later ones get 503.

**Measured.** On 4 real servers beside 70 steady readers of a listing, in one run each: an S3 listing of 6,000 long names took 5.6 s in 249 pages before, and 0.09 s in 6 now, as without those readers. A dashboard page got 503 before, and 200 now.
`trust/slow-readers-exhaust-memory` still passes, with 70 and 85 MiB.
