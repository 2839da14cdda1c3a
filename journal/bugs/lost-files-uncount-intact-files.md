# Intact files lost their holders with 65 lost ones

Found by the storage tester, a model: `storage/lost-files-uncount-intact-files`. After 100 files were lost everywhere, 36 intact ones had no audited holder.

**Cause.** Past 64 missing IDs every holder retracts the same shards, and a partial claim was made only for a shard that somebody still claimed.

**Fix.** After a failed fetch, a server claims the shard without its missing files if no verified server claims any of them. It uses the existing budget of 176 IDs.

**Rejected.** Moving shards to that budget in place of the retraction: ordinary damage would fill it, and it would not help after a lost state file.

**Test**, seen to fail at 420af68: `TestIntactFilesAreClaimedAfterManyAreLostEverywhere`.

**Script.** It passes, with and without `--control`.

**Left.** The list is still bounded, so past 240 lost files some intact ones get no credit.
