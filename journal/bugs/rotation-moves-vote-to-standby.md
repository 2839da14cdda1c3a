# A key rotation gives the vote to the standby (open)

**Found by** the fourth operations tester, a model, on real processes. After `server rotate-key` the standby kept the vote, and saving stopped with it.

**Cause.** A certified rule puts the new key at the end of the standby list, so the standby claimed first.

**Attempt** (81283e4, undone). A standby that saw the rotation waited until the rotated server's turn to claim had passed. That [left the vote vacant](rotation-leaves-vote-vacant.md).

**Test:** `TestKnownIssueRotationGivesTheVoteToTheStandby`.
