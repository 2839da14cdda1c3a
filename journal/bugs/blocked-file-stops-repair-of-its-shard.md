# A file that all holders blocked kept its shard from gaining a holder

**Found by** a model tester, from the code. A new holder stored the shard's other files, and never claimed them, so they gained no audited holder.

**Cause.** A server claims an incomplete shard only if no verified server claims what it lacks. A blocked file is claimed, and never sent.

**Fix.** A file that every verified claimant refuses with 451 counts like one without a claimant: the server claims the shard, lists that file as missing, and keeps asking for it.
Such a refusal also no longer counts towards the 32 failures after which a job skips a shard.

**Test.** `TestFilesThatAllHoldersBlockHideNoOtherFileOfTheirShard`. On five processes with two shards, an emptied server held none of the 11 other files of that shard as an audited holder after 40 s. With the fix it held all at the first check, after 10 s. Each ran once.

**Cost.** Each retry, at most one in 30 s, asks for all such files of the shard. The blocked file itself gains no copy, so a drain of its holders rightly does not end.
