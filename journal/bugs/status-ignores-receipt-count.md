# `status` ignored a changed receipt count

**Found by** the core tester, a model. With one of three operators full, and after `admin policy --receipt-count 2`, `status` said that publishing was blocked while `publish` succeeded.

**Cause.** The check used the policy of the genesis.

**Fix.** It uses the policy in force. A search for other uses of the genesis's policy found the same mistake in the choice of the operators that keep `ledger.backup`.
Two uses of its `RoundTimeout` remain, for leases and for a publisher's estimate of a submission's duration.

**Tests.** `TestStatusAppliesAChangedReceiptCount` and `TestBackupFollowsAChangedHolderCount` failed without the fix. The script and its control pass.

**Cost.** None.
