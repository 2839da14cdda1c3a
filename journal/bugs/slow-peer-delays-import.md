# A slow peer delayed a whole import

**Found by** the third core tester, a model, from the code.

**Cause.** A running import suppresses other attempts, and changed its peer only after an error or a timeout of 5 s. A peer that sent each batch of pages just in time was never replaced.

**Fix,** by the consensus fixer, a model. A batch that takes over 1 s is also requested from another peer, which takes over if it answers first. Each of up to 8 peers gets one such request, one at a time.

Rejected: changing the peer after each slow batch. If the slow link is the local one, or no other peer has the pages, that only adds failures.

**Test,** seen to fail: `TestImportReplacesAPeerThatAnswersJustBeforeTheTimeout`. In virtual time, 2,000 files took 15 s before, and take under 2 s. Not shown on real processes.

**Cost.** At most 8 duplicate batches for an import. If none of those peers is faster at its one request, the slow peer stays.
