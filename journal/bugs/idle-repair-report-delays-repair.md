# A report of an unrelated repair delayed a large shard

Found by the third core tester, a model: `core3/idle-repair-report-delays-repair`. Two mock mirrors always attested the repair of an empty shard, and an idle server did not copy a file at 3 holders.

**Cause.** Work on any shard counted as a start, and earned the whole deadline: 60 s plus the waiting shard's size at 256 KiB/s.

**Fix.** Once a shard has been below 4 holders for 60 s without a new copy, a repairer counts only if it, or a better-ranked one, reports that shard. Each further one has 15 s.

**Test**, seen to fail without the fix: `TestRepairOfAnotherShardPostponesAFirstCopyOnlyForTheGracePeriod`.

**Script.** The fourth copy appeared after 76 s, and after 28 s with `--control`. The tester reports about 5 minutes before.

**Cost.** Honest repairers with over a minute of more urgent work are joined sooner. Small shards were already treated that way.

**Open.** A liar that names the right shard, with no cursor, still gets the whole deadline: `TestKnownIssueFalseStartDelaysALargeRepair`. Its attestations equal those of an honest server in the middle of one large file.

**No fix can exist** that tells the two apart. Asking the holders whether they are sending the shard fails against a liar that downloads it at 256 KiB/s and discards it at the end:
until the deadline, every server receives the same messages as from an honest repairer on a slow link. Joining regardless would make every ranked server share 3 sources for each large shard.
