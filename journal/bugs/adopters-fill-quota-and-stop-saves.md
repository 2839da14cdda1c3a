# Adopters copied links until no file could be saved

Found by the storage review's tester, a model: `storage-review/adopters-fill-quota-and-stop-saves`. It is a regression of [the rule of 4 own copies](adopted-links-lose-saved-files.md).
Two of 4 operators adopted 40 MB with a quota of 10 MB. They were left with 67 kB each, and `publish` exited 5.

**Cause.** `replaceShardLinks` began any shard that the plan named, and went on into the margin until a write failed.

**Fix.** The links of a shard are copied only if all fit and leave the headroom. A shard with at most one own copy may use the headroom, but never makes the server full.
A server that declines attests the shard as linked and oversized, which already means "no own copy, and cannot make one". So the next adopter copies it, and
[no drain waits for it](one-block-hangs-every-drain.md). The flag is cleared when the copies fit, or when files of the shard are retired.

**Rejected.** The margin for `Plan.Required`, as the write-up suggests: by the planner's rules the script's shards are required, since 2 own copies count as 3 holders.
The headroom without exception: an adopter with a fifth of its disk free would leave a file with no own copy.

**Tests.** `TestCopiesOfLinksLeaveSpaceForUploads` fails without the check, and `TestOnlyTheLastOwnCopiesMayUseTheHeadroom` fails if two own copies are urgent.

**Script.** It passes: in the first run the adopters kept 4.3 and 2.5 MB. So does its control.

**Cost.** Adopters without the space keep fewer own copies, and `status` shows those files at risk. A released server treats a declined shard as unavailable, and copies it.
