# A withheld large proposal delays saves (narrowed)

**Found by** the consensus fixer, a model, [from a suspicion](invalid-receipts-fill-pools.md#two-related-suspicions). One faulty voter of four held each of its rounds for 3 to 33 s.

**Cause.** A round's timeout follows the size that its proposer names, and each such timeout raised the next allowance eightfold.

**Fix.** The first timeout starts [replication](large-publish-stalls-on-shaped-peer-port.md), during which a missing change set gets no allowance. The first turn still costs 3.1 s, and each later one under 2 s.

**Tests,** seen to fail: `TestOnlyTheFirstWithheldProposalGetsATransferAllowance` and `TestReplicationRemovesTheAllowanceOfTwoRounds`.

**Open.** `TestKnownIssueWithheldLargeProposalDelaysSaves` shows the first turn. By calculation it takes 13 s among 150 voters. A proposer that follows two stalled rounds also gets the allowance,
since evidence and the proposals of earlier releases are not replicated. It was up to 90 s in the third round, and is now [twice the first](../length-of-a-round.md).

A fix is left to try: replicate always. A build that does passed that test with 1.1 s, and took 4.1, 5.7 and 5.7 s for the six publishes that take 4.2 to 4.9 s.
It sent up to three times the copies in virtual time, so it needs a measurement on separate machines, which was not made.
