# Slow readers of listings and answers exhausted memory

**Found by** the trust tester, a model: `trust/slow-readers-exhaust-memory`. 800 stalled readers took 750 MiB for a listing and 840 MiB for a query.

**Cause.** Only file bytes had a bound. A listing, an S3 page, a dashboard page or a `/v1` answer stayed in memory for the write timeout.

**Fix.** Every body that is built in memory is charged to its connection until it is sent: through the one writer of all other handlers, the small query, S3's
XML and the listing. The bound and its rule are those that requests already had, in one type, `byteBudget`. At 32 MiB, a stalled response or one of a client that holds
far more is closed, and otherwise [the new one gets 503](concurrent-listings-truncated.md). A large listing drops its buffer before it renders again.

**Options.** One budget for requests and responses would let readers of listings close a publisher's 4 MiB change, which looks stalled while it waits for its epoch. Sharing the
budget of file buffers would let them shrink every download's blocks. Only refusing new responses would let stalled readers lock out the others.

**Test.** `TestStalledReadersOfBufferedResponsesYieldToOthers` failed for all four routes before the fix.

**Cost.** The bound is separate, so response memory is at most 64 MiB plus 16 KiB each: 32 MiB for file bytes, as documented before, and 32 MiB for the rest, which had no bound.
While it is full, a reader below 21 kB/s counts as stalled.

**Script.** It passes with 45 MiB of resident memory for the listing and 81 MiB for the query, and so does its control.
