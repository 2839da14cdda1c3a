# Retained ranges that do not fit are fetched by hash

[Pages on demand](inventory-pages.md) replaced this design. It is in commit 242c180e.

**Problem.** An attestation held at most 6,144 [retained ranges](inventory-gaps.md). After more scattered losses, a server stopped claiming files that it stored, and `holders` and `status`
reported them without a holder. `TestInventoryCoversExactlyTheStoredObjectsPastTheInlineRanges` failed at the 6,145th stored file.

No bounded message holds every subset of an unbounded set. A model compared these designs; only the last was built, and the other figures are calculated.

| Option | Result |
|---|---|
| A pruned trie of ID prefixes | About 3 bits a file in place of 20, so 160,000 files after the loss of half. It only moves the limit |
| A retrieval filter (ribbon) | About 1.1 bits a file, so 450,000 files. Two filters have no compact intersection, and one more loss needs a new one |
| A payload limit that grows with the archive | Evidence holds two attestations, and enters a change set. One large attestation would also stall each exchange on a slow link |
| A Merkle root, and an entry fetched for each query | The least traffic. But about 20 callers test coverage without I/O, and credit is the intersection of up to 5 claims, each with its own root |
| **The hash of the list, and the whole list fetched before the tracker sees the attestation** | Chosen. Sampling, intersection, repair and every page work as before, on a longer list |

The hash takes the place of the ranges in the same field, since no list has 32 bytes. So evidence and the independent verifier are unchanged.
The claim digest always has the hash, so it does not depend on the form.

**Soundness.** A pass must not credit files that its auditor could not sample. Refusing the pass would make a damaged server on a slow link unverified, and cost it its complete shards too.
So that auditor names the digest of the claim without ranges. With a majority of those, the server counts for everything but its retained files (`TestRetainedFilesAreSampledAndCredited`).

**Cost.** Only past 6,144 ranges: every server fetches the list from its signer after each change, 2.5 bytes for each file after a random loss of half. That is 5 MB for
a server with 2 million files, and at least 36 MB in all for a mesh of 600. A fetch that times out continues with the next attestation of the same hash.
Each node keeps up to 64 bytes for each file of the archive, and the tracker up to 8 versions of that. Eight cheats can fill that limit. Lists of honest servers then get no credit, as before.

**Found on the way.** The test for a retraction and the choice of new files to sample compared whole lists, and then scanned or sampled every shard with a range. They now compare by shard.

**A second limit.** `status` counted at most 200,000 files singly, because it ran inside the repair planner's loop. In further shards a holder with a gap counted for nothing:
300,000 files without a holder where 150,000 were lost (`TestHealthCountsAnyNumberOfRetainedFiles`). The measurement now has its own goroutine and no limit, and takes at most a fifth of a core.
A request for the status waits for a running measurement. Counting those 300,000 files took 0.19 s on a loaded machine, without the reads of the ledger.
