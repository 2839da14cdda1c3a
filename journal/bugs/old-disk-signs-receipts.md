# A server behind its anchor signed receipts

Found by the code reviewer, a model (`review/old-disk-signs-receipts`).

**Symptom.** With a restored ledger, a server stored a revoked publisher's upload and signed a receipt.

**Cause and fix.** As in [dashboard-answers-from-old-disk.md](dashboard-answers-from-old-disk.md).

**Test.** `TestDamagedLedgerIsKeptUntilItIsReplacedAndNoRouteAnswersMeanwhile`, seen failing without the check. **Cost.** A starting server refuses uploads.

The script passes with and without `--control` (one run each).
