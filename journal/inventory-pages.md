# Exact inventories, in pages that are fetched on demand

A model did this work and its testing.

**Problem.** Two counts were too low, and were shown as certain. Both tests fail at 242c180e.

| Case | Test |
|---|---|
| Past 256 runs of distinct gaps, adjacent shards shared one gap. A server that lacks another epoch in each shard lost the credit of files that it stored | `TestInventoryCoversExactlyTheStoredObjectsPastTheInlineGapRuns` |
| Every node fetched [every long list of ranges](retained-ranges-by-hash.md), up to 64 bytes for each file of the archive. Eight servers filled that, and an honest one then got no credit | `TestLargeInventoriesOfOtherServersHideNoHolder` |

The second design also did not scale. At 20 million files its limit was 1.28 GB, in up to 8 versions, and each change of one list went to every server.

| Option | Result |
|---|---|
| Put the gaps into the fetched list, and share the memory fairly among operators | Not built. It is the smallest change, but cheats still cost each node the whole limit, and 13 of them leave a full mirror too little (calculated) |
| A proof for each shard's entry | Not built. A scan of 16,384 shards at risk needs a request for each shard and holder, and an entry has no size limit with few shards |
| A cache-only lookup, with fetches in the background | Not built. Nothing would wait, but a cheat could evict every honest page, so the answer would depend on the cache |
| **A lower bound in the attestation, and a Merkle tree of pages by ID prefix** | Chosen |

The earlier objection to fetching on demand was that about 20 callers test coverage without I/O. Nearly all of them are safe with a lower bound: they then keep a copy, or make one more.
Only the counts for users, a partial repair and the audits need the exact answer. They use `audit.Resolver` or the audit's `claimReader`, and the tracker stays a pure function.

**Credit is exact across claims too.** The intersection of two claims widened their gaps to one range. A status now keeps the claims, and the resolver asks each.

**A withheld page.** A cheat sees which page an auditor needs before the challenge, and could refuse those of the files that it lacks. A failed audit would make a damaged server on a slow
link unverified. So the pass only omits the pages, and the auditor decides that file first in each later audit (`TestWithheldPageCostsTheCreditOfAllPages`). In a trial for outsourcing it counts as an unanswered challenge.

**Unknown.** A file with an unknown holder stays at risk, since a cheat could otherwise silence the alarm. It is not counted as without a holder, and pages say "or more".

**Prefixes** grew from 40 to 64 bits. After the loss of half of 20 million files, 91 stored files would have shared a prefix with a lost one (calculated).

**Two mistakes.** With 1,024 ranges, the largest attestation exceeded its limit by 4 KB, since its test had no ranges. It now has, and the limit is 512.
The first `claimReader` held a mutex during a fetch. The audit's two goroutines then blocked the fake clock of the tests.

**What remains.** A scan waits 20 s for one operator, which is 200 pages, or up to 1.6 MB of ranges, at a round trip of 100 ms. It fetches one page at a time. Beyond that and the cache, files are reported as unknown.
