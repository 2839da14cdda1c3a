# A voter that missed a recovery gave the lost history to voters behind their anchors

**Found by** the recovery reviewer, a model, on real processes. Two of three recovered voters got new data disks, and imported the lost history from the fourth. A save since the recovery was undone. A regression of 756fe48.

**Cause.** The [exception for a voter's history](followed-history-refused-behind-anchor.md) took the word of any one voter.

**Fix,** by the saving fixer, a model. It applies only if the quorum needs every voter, since none can then have missed the recovery.

**Test,** seen to fail: `TestVoterBehindItsAnchorRefusesAVoterThatMissedTheRecovery`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** With four or more voters, the bug of that exception is open: `TestKnownIssueVoterBehindItsAnchorRefusesAFollowedHistory`. Asking more than f voters would cover both cases, and was not tried.
