# A rollback deleted the ledger

Found by the operator tester, a model (`operator/downgrade-deletes-ledger`).

**Symptom.** After `admin upgrade`, one start of 3b09a2e deleted the ledger on every server.

**Cause.** The ledger's head kept version 1, so that release went on to a membership that it could not decode.

**Fix.** The head's version is the archive's format once that is later than the genesis's. It is written in the batch of the upgrade, and at the opening of a ledger that 420af68 has upgraded.

**Rejected.** The format as the version of every archive, which I landed first. 420af68 accepts only version 1, so no archive of format 2 could have been rolled back to it. 3b09a2e cannot load a genesis of format 2, so those need no guard.

**Test.** `TestHeadOfAnUpgradedArchiveHasItsFormatAsTheVersion`, seen failing without the fix.

**Cost.** In an archive that began in format 1 and has format 2, 420af68 also refuses a ledger that this release has opened. Both releases apply the same check, so no version separates them.

The script passes with and without `--control` (one run each).
