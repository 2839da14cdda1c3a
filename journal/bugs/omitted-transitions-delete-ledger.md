# A chain without a change of voters and its reversal

Found by the code reviewer, a model (`review/omitted-transitions-delete-ledger`).

**Symptom.** The voters went from A to B and back. A server imported a chain without both changes, and later took an honest peer's chain for a fork.

**Cause.** Signatures cannot show that a chain is complete, and the fork check trusted the ledger's list of changes.

**Fix.** An import requires the epoch that appointed each current voter (`VoterEpoch` of the certified membership). The fork check ignores every certificate up to the largest `VoterEpoch`,
which also protects ledgers that already have a gap.

**Rejected.** Requiring a transition at the largest `VoterEpoch` of all operators. An operator can gain and lose its vote within one epoch, which sets the field and changes no voter set, and no server could import again.

**Temporary voters.** A peer could still omit a vote that was gained and lost again, and the server then failed clients whose checkpoint lay in the gap. From format 3 the membership
counts the epochs that change the voters, and an import requires that many transitions. It also records the first counted epoch, so that transitions from before an upgrade cannot substitute.
`TestChainWithoutATemporaryVoterIsNotImported` was seen failing without that, in a new and an upgraded archive. It adds about 8 bytes to a membership. Changes before `admin upgrade` can still be omitted.
Rejected: requiring each key's `VoteEndedEpoch`, which a second term overwrites, and a count in the header, which every verifier would have to learn.
A wrong guess: that a vote could return to its server within one epoch, and so block imports. The editor allows it, but a change set has only one change for each operator.

**Tests.** `TestChainWithoutAChangeOfVotersAndItsReversalIsNotImported` and `TestOmittedChangeOfVotersIsNoFork`, seen failing before the fix. **Cost.** A server with a gap cannot supply an import across it.

The script passes with and without `--control` (one run each).
