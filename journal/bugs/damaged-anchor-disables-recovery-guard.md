# A damaged anchor file let a restored voter save without the guard of a recovery

**Found by** the fourth core tester, a model, on real processes. A sole voter continued from a backup beside an anchor file of 0 bytes, and saved a file. A returning mirror then replaced that history with the lost one.

**Cause.** The server continued from its ledger whenever the anchor was lost, but stored the reset time and drew a restore ID only if the file was absent.

**Fix,** by the publishing fixer, a model. Invalid bytes count as a recovery too. A voting state that is later than the ledger is still deleted only if the operator has deleted the anchor.

**Test,** seen to fail: `TestDamagedAnchorCountsAsARecovery`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** A damaged anchor beside a current ledger has the effects of a deleted one on lost histories (since replaced by [signed recoveries](../signed-recovery.md)).
