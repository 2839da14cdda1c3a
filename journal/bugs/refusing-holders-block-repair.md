# Holders that refuse a file counted as safe copies

Found by the tester of admitted limits, a model: `admitted/refusing-holders-block-repair`. Five holders at their monthly cap, or with a block,
kept a file "safe" that nobody could read or repair.

**Cause.** An attestation did not say that its server refuses reads, so no copy was made while a serving holder remained.

**Fix.** A server sets both existing shard flags, linked and oversized, on a shard with a blocked file, or one that exceeds what its cap leaves to readers.
It then has [no own copy](adopted-links-lose-saved-files.md), and is not waited for as a repairer. The flag rises while the reserved tenth is still there for the repairs.

**Rejected.** A new flag: released servers reject an attestation with an unknown field, and they read these two safely (they assign a further holder).
Letting repairs exceed the cap: it weakens the operator's limit. Listing blocked files as missing: the list holds 256 IDs, and they would escape audits.

**Tests**, seen to fail at 420af68: `TestRefusingHoldersCountAsOneAndKeepTheirRank`, and on processes `TestHoldersThatRefuseAFileAreNotReliedOn` (block and cap).

**Script.** Its set-up has become impossible: it waits for exactly 7 holders after the caps are reached, and the mesh has made further copies by then.
The process test shows the trigger instead. The control passes.

**Cost and what is left.** A block is flagged by shard, so a file that nearly all operators block shows its whole shard at risk. A released server
treats a capped one as unavailable, and copies its shards. Format 1 has no flags. A server that refuses readers without saying so still counts: audits do not prove service.
