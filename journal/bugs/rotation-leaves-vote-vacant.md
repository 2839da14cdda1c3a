# After a key rotation nobody claimed the vote for 75 s

**Found by** the second saving reviewer, a model, on real processes. In format 2, one of the 3 remaining voters stopped in that time, and saving stopped with it. A regression of 81283e4.

**Cause.** The standby waited for the rotated server, which is last on the list and so waited for the standby.

**Fix,** by the last saving fixer, a model. That commit is undone. Both bugs cost only availability, and the old one leaves the operator a running voter.

**Test,** seen to fail: `TestRotationLeavesNoVoteVacant`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** The standby [takes the vote](rotation-moves-vote-to-standby.md) again.
