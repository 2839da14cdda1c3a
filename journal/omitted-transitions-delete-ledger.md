# A chain without a change of voters and its reversal

Found by the code reviewer, a model (`review/omitted-transitions-delete-ledger`).

**Symptom.** The voters went from A to B and back. A server imported a chain without both changes, and later took an honest peer's chain for a fork.

**Cause.** Signatures cannot show that a chain is complete, and the fork check trusted the ledger's list of changes.

**Fix.** An import requires the epoch that appointed each current voter (`VoterEpoch` of the certified membership). The fork check ignores every certificate up to the largest `VoterEpoch`,
which also protects ledgers that already have a gap.

**Rejected.** Requiring a transition at the largest `VoterEpoch` of all operators. An operator can gain and lose its vote within one epoch, which sets the field and changes no voter set, and no server could import again.

**Remainder.** A peer can still omit a vote that was gained and lost again, or a reversal that a later change hides. That server then cannot serve clients whose checkpoint lies in the gap, and they
ask another. Closing that needs a count of transitions in the certified header.

**Tests.** `TestChainWithoutAChangeOfVotersAndItsReversalIsNotImported` and `TestOmittedChangeOfVotersIsNoFork`, seen failing before the fix. **Cost.** A server with a gap cannot supply an import across it.

The script passes with and without `--control` (one run each).
