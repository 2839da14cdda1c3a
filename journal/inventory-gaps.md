# Each shard of an inventory has its own gap

**Problem.** An inventory was one epoch, a set of shards and at most 256 missing IDs. What did not fit was approximated by seven mechanisms: an epoch
that stayed behind, retraction after 30 minutes, retraction of the shards with the most losses, reclaiming them, three budgets of IDs (64, 176 and 88),
a held epoch during the recovery of the state file, and retries of refused partial claims. Two tests showed stored copies without credit:
`TestLaggingInventoryHidesARepairedCopy` and `TestReturnedShardsWithManyNewFilesStayUnclaimed`.

| Option | Result |
|---|---|
| An epoch for each shard, grouped as one shard set for each epoch | Not built. A decoded set takes up to 8 KiB, so 32 groups in 8 remembered claims of 1,300 servers would let cheats fill 2.7 GB (calculated) |
| An epoch for each shard, as runs over the incomplete shards | The first draft. It fails one case: when a whole batch is lost everywhere, no later file of those shards ever gets credit |
| **A range of epochs for each incomplete shard, as runs** | Chosen. It covers that case for one more integer in a run |
| A Merkle root of unbounded lists, with entries fetched on demand | Not built. It is exact for every stored set, but the tracker is a pure function of attestations, also in clients. Auditors, planners and `holders` would each need a fetch, a cache, and a rule for a server that withholds an entry |
| A bitmap over a shard's files | Not built. Only a server's index can rank a file in its shard, so clients could not read it |

**What is exact.** Which shards are complete, always. Any 256 missing files. Any number of missing files that fill a range of epochs in their shard: a full
or returning server, a lost batch, a restored disk (`TestInventoryCoversExactlyTheStoredObjectsAroundLostEpochs`).

**Scattered losses.** Gaps alone failed for over 256 losses that share their epochs with stored files (`TestScatteredLossesHideIntactCopies`). The server knows both sets, so it
attests ranges of IDs that hold stored files and no missing one. A client can test those without an index. Each has two prefixes of 40 bits: at 32 bits,
0.05% of 2 million files would share a prefix with another. A trie would take about 3 bits a file, but decoding it would multiply a cheat's bytes in every node's memory.

**What is not exact.** No bounded message holds every subset of an unbounded set. The limit is 6,144 ranges, 60 KiB, which holds the random loss of any share of the 23,000 files
of one server among 600 (`TestInventoryCoversExactlyTheStoredObjectsAfterRandomLosses`). Past it the count was too low, until [the ranges were fetched by hash](retained-ranges-by-hash.md).
Past 256 runs, adjacent incomplete shards shared one range, until [the pages](inventory-pages.md).

**Kept on purpose.** Up to 16 files that are newer than every stored one are still listed by ID. The status counts by shard, so a holder with a gap counts
for none of that shard's files there, unless the shard would be at risk: such shards are counted by file, since `status` otherwise
reported 12,000 files without a holder where 6,000 were lost. That later [grew to every shard below the target](bugs/status-overstates-below-target.md). A shard is still claimed only when it is complete or the repairer says so: claiming every started copy would
change the claim with each batch, and the repairer takes a claim for a finished copy.

**Audits.** `SampleObject` picks a shard by its totals. A cheat could claim all 16,384 shards with one stored file each and a gap for the rest, which would cut
the samples of its 190 real shards 86-fold (calculated). So shards with a gap are a second stratum, with samples of their own.

**Size.** The payload limit rose from 80 to 112 KiB. The test of the largest statement had omitted the two shard flags, so 80 KiB was already too little
at 16 shard bits. An inventory without gaps has the same bytes and digest as before.

**Stalled auditors.** A node needed history to see that a full auditor had not attested an epoch for 10 s, so `holders` waited 2 minutes. The auditor now attests it.
That is a flag, since the first epoch that it lacks follows the one that it attests.

**Monthly caps.** A drain compared each shard with the cap alone. The budget is now attested, and a drain compares it with all shared shards together.
The plan was to drop the cap from holder counts. `TestHoldersThatRefuseAFileAreNotReliedOn` showed what that would cost: a file whose holders are all at their caps would get
no further copy. So a shard that alone exceeds the budget is still flagged.
