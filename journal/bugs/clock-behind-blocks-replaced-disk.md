# A new data disk could not catch up while the voter's clock was behind

**Found by** the recovery reviewer, a model, on real processes. A mirror with an intact anchor refused every epoch. A regression of db79d18.

**Cause.** The [test for a lost history](voter-behind-anchor-imports-lost-history.md) took those epochs for lost ones, by their times.

**Fix,** by the saving fixer, a model. It does not apply to what [one of at most three voters sends](followed-history-refused-behind-anchor.md).

**Test,** seen to fail: `TestVoterBehindItsAnchorFollowsAnotherVoter`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** Such a server catches up only from a voter.
