# An operator deferred its own removal

**Found by** the peers tester, a model (`peers/operator-defers-own-removal`): the removal was in none of over 200 epochs.

**Cause.** Conflicts among membership changes were decided by their hashes, which a signer can choose.

**Fix.** `Build` decides them in the order of the [pool](padded-changes-starve-publications.md), where the admins' changes precede an operator's, and then sorts the winners. `Verify` and the format are unchanged.
Rejected: checking the canonical order after each addition, which verifies signatures a quadratic number of times.

**Tests,** seen to fail without the fix: `TestOperatorCannotDeferItsRemoval` and `TestConflictingChangesNeverShareASet`. `TestResultIsIndependentOfSubmissionOrder`
had asserted the old rule for two conflicting claims, and now shuffles changes that do not conflict.

**Script:** passes, with and without `--control`. The operator was removed in the next epoch.

**Cost.** A proposer verifies each membership change three times instead of twice.
