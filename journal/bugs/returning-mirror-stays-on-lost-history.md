# A returning mirror stayed on a lost history

Found by the second reviewer, a model (`second-review/returning-mirror-stays-on-lost-history`).

**Symptom.** A mirror was offline while the sole voter was restored. At equal epochs it answered 404 for saved files, and then 503 until the voter was 9 epochs ahead.

**Cause.** Only an import checked descent, and a shorter gap is replayed. A poll compared only epoch numbers.

**Fix.**
- A server that does not vote abandons its ledger when a voter sends a verified certificate of the next epoch with another parent.
- A poll for a confirmation asks for the header's hash. A voter whose hash the ledger contradicts does not count, so a miss gets 503. That unproven claim has no other effect.
- Only confirmed misses start leases, since a grant names no header.

**Rejected.**
- An import after the failed commit: I tried it, and at a gap of one epoch the chain fails on its parent hash.
- The same rule, unchanged, for voters, or for a certificate from a mirror: one returning server with a longer lost history would make the restored ones abandon their new saves.
- Abandoning at equal epochs: neither history is longer. The next epoch decides.

**Tests.** `TestMirrorLeavesALostHistoryOnceAVoterIsAhead` and `TestVotersOnAnotherHistoryConfirmNoMiss` were seen failing without the fix.
`TestLedgerIsKeptWithoutAVotersProofOfAnotherHistory` covers a forged certificate and a sender that does not vote.

The script passes with and without `--control`, and with `NEW_SAVE_COUNT=5` (one run each). At equal epochs the mirror answered 503 for about 60 s, until the next epoch.

**A returning voter** among four or more stayed until the gap allowed an import, and a mirror followed it if its history was longer. After such a certificate a server asks every voter
for its own, for at most 2 s. A voter gives way if a quorum stores the other epoch, since its ledger can then never be extended. A mirror stays if more than f voters store its header.
`TestVoterLeavesALostHistoryOnlyForAQuorumThatIsAhead` and `TestMirrorDoesNotFollowOneVoterToALongerLostHistory` were seen failing without that,
and so was `TestVoterThatMissedARestoreOfTheOthersReturnsToTheArchive`, on real processes.
Rejected: a threshold of f+1 for a voter, which the returning voter and one liar reach. Also giving way to a quorum that is behind: it may be importing the longer history, and both would be abandoned.

By reading: voters of earlier releases name no header, so they still confirm the 404.

**Cost.** 35 bytes in each answer to such a poll. Concurrent misses start leases one poll later. Not timed.
