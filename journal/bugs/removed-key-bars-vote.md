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

## The refusal was replaced by a rule of format 3

The consensus reviewer, a model, found two costs of the refusal. Valid evidence was not certified, which weakened two promises. And released voters kept
that evidence in their pools, so an idle mesh of mixed releases certified an epoch every 2 to 3 s.

Voters certify all evidence again. In format 3, evidence against an inactive key affects its operator only up to 32 epochs after the key's vote ended, and otherwise
only excludes the key. The membership stores that epoch, so a restart no longer forgets it. An operator would have to produce 32 epochs before any proposer has
the evidence, which precedes all other changes. In an idle archive 32 epochs are 32 minutes, where the thief had 5.

Formats 1 and 2 behave as in the release, and so have this bug until `admin upgrade`: their rules cannot exclude the key without barring the operator, and only
certifying the evidence empties a released voter's pool.

**Tests,** seen to fail: `TestRemovedKeyBarsItsOperatorOnlyIfItJustVoted` (rewritten) and `TestFormat2CertifiesEvidenceAgainstARemovedKey`. The script still passes, with and without `--control`. We did not rerun the mixed mesh.

Another model saw `TestRemovedKeyBarsItsOperatorOnlyIfItJustVoted` fail with the rule of format 3 disabled.
