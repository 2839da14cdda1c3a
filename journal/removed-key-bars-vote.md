# A removed key ended its operator's vote

**Found by** the trust tester, a model (`trust/removed-key-bars-vote`): a rotated key that had never voted signed a double vote, and the operator's honest voter lost the vote.

**Cause.** Evidence applied to a key in any state.

**Fix.** Voters refuse evidence against a removed or excluded key unless it voted within `TakeoverDelay`. This needs no format. The refusal applies only to a new header:
in `CheckProposal` it would have stopped an epoch whose lock released voters had formed. The window is in local time, because an operator can produce epochs.

Rejected: refusing all evidence against former keys, which lets a double voter escape by rotating in the same epoch.

**Tests:** `TestRemovedKeyBarsItsOperatorOnlyIfItJustVoted`, seen to fail with the refusal disabled, and `TestRefusalAppliesOnlyToANewHeader`.

**Script:** passes, with and without `--control`. Servers that hold the evidence show the former key as excluded; the membership keeps it as removed.

**Cost.** A thief can still bar the operator for 5 minutes after a voting key's rotation, as it could before it. An operator that removes a cheating server without a vote
before the evidence is certified needs no approval for its next one. A released proposer that holds such evidence loses its rounds.
