# A full server never claimed files again that had returned

Found by the fourth operations tester, a model. An adopted tree was absent for 15 s, and about half of its 150 files never counted again.

**Cause.** Past 64 losses a server retracts shards. A full one is assigned only the shards that it claims, and claimed only assigned ones.

**Fix.** The server records that a retraction was for losses, in a bit of `holdings.state` that earlier releases ignore. It scans such a shard after a write to it, a walk, a scrub and a start, and claims it once it lacks nothing through the inventory's epoch.
An eviction or a displacement clears the record first, so neither deletes from a claimed shard.

**Test**, seen to fail without the fix: `TestUnassignedShardIsClaimedAgainOnceItsLostFilesReturn`. The script passes with and without `--control`.

**Cost.** Those scans. A shard that also lacks a file that the server never had, and that its epoch has passed, stays unclaimed until it is at risk.
