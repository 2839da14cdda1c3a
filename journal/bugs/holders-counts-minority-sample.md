# `holders` counted a file that a minority had sampled

**Found by** the storage tester, a model: `storage-review3/holders-counts-minority-sample`. It counted a file that only 1 of 2 auditors had sampled.

**Cause.** `holders` has no history, so [the rule for full auditors](full-auditor-leaves-files-without-holders.md#the-first-two-minutes) skipped one at once.

**Fix.** dfe4783 undoes that rule for `holders`, which reopens the delay there.

**Test.** `TestFullAuditorDelaysAuditedHoldersByUnderAMinute` now refuses such a count.
