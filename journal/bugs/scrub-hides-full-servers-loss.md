# `scrub` hid a large loss on a full server

**Found by** the storage tester, a model: `storage-review3/scrub-hides-full-servers-loss`. Of 300 lost files, 236 were neither fetched nor reported.

**Cause.** A full server is assigned only what it claims, and `scrub` ignored the shards that it had retracted.

**Fix.** The server remembers how many objects each retracted shard had lost, and `scrub` counts those that are still absent. That costs one counter for each such shard.

**Test.** `TestScrubCountsLossesInShardsThatAreNoLongerAssigned` failed without the fix.

**Limit.** A restart forgets the counters. Those shards are repaired as those of any lost holder, not necessarily on this server.
