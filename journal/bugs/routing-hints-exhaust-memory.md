# One mirror's hints filled a gateway's memory and its checkpoint file

**Found by** the proofs tester, a model: `proofs/routing-hints-exhaust-memory`. 60 answers took the gateway from 25 to 635 MiB, and its file had 480 MiB.

**Cause and fix.** See [long-region-fails-reads](long-region-fails-reads.md). In addition:
- The answer to a query that asks for no list of all servers is at most 8 MiB, not 64: a chain part of 4 MiB, 1 MiB of pages, and slack.
- The checkpoint file's distances pass the same filter on load and save. A large file of an earlier release is not refused, since its epoch protects against a rollback. The next new epoch shrinks it.
- Expired records of false claims, whose keys a mirror chooses, are deleted.

**Tests.** `TestAnswerToALookupIsBounded` and `TestLongRegionIsNeitherSentNorSaved` failed before the fix.

**Script.** 25 to 57 MiB, and a file below 1 MiB. The control passes. The script's answers exceed 8 MiB, so the limit refuses them; the second test shows the filter with 2 MiB.

**Limit.** Each lookup in flight may still hold 8 MiB of a lying server's answer.

**A lead that stays.** Saved distances are never used, because `AssumeDistances` needs one measurement first. That costs only time.
