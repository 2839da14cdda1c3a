# A retirement deleted restorable versions without a retention period

**Found by** the third operations tester, a model. After `retire` of a path's live version, the next scrub deleted a version that format 1 had replaced. The command had not named it.
`--all-versions` and `--old-versions` had the same effect.

**Cause.** That retirement ends the version's restorability, and its period was counted from the replacement.

**Fix.** The period starts with the retirement, and `retire` lists such versions. The time is that of the epoch's certificate, or else of the retired file's record, or else of the process's first check.

**Rejected.** Retiring those versions in the same change: format 1 cannot, and released clients do not.

**Test.** `TestRetentionOfARestorableVersionStartsWhenItsPathIsRetired`, seen to fail. The two fallbacks have no test.

**Cost.** With the last fallback, each restart begins the period again.
