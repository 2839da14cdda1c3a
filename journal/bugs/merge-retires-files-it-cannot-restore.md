# A merge retired files that it then could not save again

**Found by** a model tester. After a lost move, or a lost retirement and republication, `--overwrite /` retired the files and then failed on their 410. With one damaged file it deleted others and then failed for good. `--dry-run` showed only the first step of the first ledger.

**Cause.** The merge planned and certified removals first, probed one byte of each addition, and took one ledger at a time.

**Fix.** [One plan, one stage, one commit](../one-plan-for-a-merge.md). Holders serve retired bytes to a merge. An archive that the earlier release left half merged is completed with `--overwrite`.

**Test.** `TestMergeAgreesWithTheModel`, `TestMergeChangesNothingBeforeItHasEveryFile`, `TestOnePlanHasEveryHistory`, `TestOnlyAMergeReadsARetiredObject`, `TestMergeCompletesAFailedMergeOfAnEarlierRelease`. Two of the tester's scripts publish retired bytes, and ran as copies with `--allow-retired`.

**Cost.** Each lost file is hashed once more, and each plan scans the manifests.
