# One error on `anchor` left a recovery unprotected

**Found by** the second ledger tester, a model (`ledger-review2/anchor-error-disables-recovery-guard`). A restored voter could write to `anchor` only after its start.
A mirror then returned with a longer lost history: three saved files became 404, and a retired one 200.

**Cause.** The reset time was discarded if its one write failed. The anchor was written later, so no further start recorded a reset.

**Fix,** by the recovery fixer, a model. The time stays pending, and is written before each write of the anchor until that succeeds.

**Option not taken.** Using a time that is not stored: every start of a server that can never write there would [count as a recovery](longer-lost-history-rolls-back-recovery.md).
A [later fix](restart-after-anchor-error-undoes-recovery.md) takes that option for histories with the same voters.

**Tests.** `TestResetTimeIsStoredOnceTheAnchorIsWritable` was seen to fail. `TestResetTimeOutlastsARestart` again checks that an anchor without a `.reset` file gives no reset time.

**Cost.** One more failed write beside each failed write of the anchor.

The script passes with and without `--control` (one run each).
