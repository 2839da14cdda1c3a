# An offline operator without a voter stops saving (open)

**Found by** the second core tester, a model, from the code. The consensus fixer, a model, reproduced it on real processes: two voters admitted a third operator whose server had not started.
`publish` exited 5 with "2 of 3" receipts, and `status` said "Publishing BLOCKED". `TestKnownIssueOfflineOperatorWithoutAVoterStopsSaving` shows the same for an operator in a voter's prefix.

**Cause.** The quorum of receipts counts each operator with an active server. Format 3 [exempts](no-vote-operator-blocks-publishing.md) only those that are declared non-voting.

No fix can exist in format 3: its certified rules reject the save, and voters can only refuse more. A later rule would have to give up the promised number of receipts (C13) in one more case.

## The tester's other two leads

- **A restored server among two or three voters confirms an old epoch alone.** That is the [known case](emptied-voter-confirms-old-epoch.md) of a restore that includes the anchor.
- **A wiped server runs under the genesis policy for up to 10 minutes.** By the code it does, which is the documented time for applying a policy (O37). The retention period and the number of receipts are read from
  the newest epoch, so neither follows the old policy. It was not run.
