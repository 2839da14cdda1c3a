# A new adopter downloaded the archive during its first walk

Found by the fourth operations tester, a model. A fifth operator joined with a complete tree, and fetched all 100 files 61 s later, while it still hashed.

**Cause.** The repairer added every emergency to its queue itself, including the optional fifth copy.

**Fix.** During the first walk it fetches only the shards that would otherwise stay below the threshold.

**Test**, seen to fail without the fix: `TestAdopterFetchesOnlyRequiredShardsDuringItsFirstWalk`. The script passes with and without `--control`.

**Cost.** The next-ranked server makes that fifth copy, 15 s later.
