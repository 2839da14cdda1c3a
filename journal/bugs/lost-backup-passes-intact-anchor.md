# A backup of a lost history passed an intact anchor

**Found by** the fourth core tester, a model, on real processes. A recovered sole voter was restored from a backup of the lost history, whose ledger was rebuilt from `ledger.backup`. It certified on that history, and a save since the recovery was 404.

**Cause.** A rebuilt ledger lacks the certificate of the anchor's epoch, and then passed the comparison with the anchor.

**Fix,** by the publishing fixer, a model. Such a ledger is abandoned if its last epoch fails the [test for a peer's epoch](voter-behind-anchor-imports-lost-history.md), whose limits apply.

**Test,** seen to fail: `TestLostLedgerWithoutTheAnchorsCertificateIsObsolete`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** By reading, a mirror whose anchor was deleted fetches its ledger again if the archive file's checkpoint is dated after that ledger's newest epoch.
