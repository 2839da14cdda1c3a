# An emptied voter confirmed an old epoch

**Found by** the second core tester, a model (`core2/emptied-voter-confirms-old-epoch`). Of four voters, one missed a save, one lost its data directory after it, and two were paused.
The first two answered 404 for the saved file, and `get -r --delete` deleted a correct local copy of it.

**Cause.** A confirmation counts voters that say that they signed no later epoch. The emptied voter copied the lagging voter's ledger, which satisfied its anchor, and then said so although it could not know.

**Fix,** by the consensus fixer, a model. A voter that starts without a voting state, or with a ledger behind that state or its anchor, answers polls as not ready until Restart has finished.
The quorum that answers Restart includes another signer of each certificate, which supplies the epoch or its lock. No message changes.

**Test,** seen to fail: `TestVoterThatLostItsVotesConfirmsOnlyAfterAQuorumAnswered`. The script passes, with and without `--control`.

**Cost.** Such a voter counts for no confirmation until it has reached a quorum once. Misses that depend on it get 503, and reads are marked.

## Every start

A backup that is no older than the anchor looks like a restart, so that voter still confirmed an old epoch. The ledger fixer, a model, applied the rule to every start.
That also removes the [marker file](second-start-forgets-lost-votes.md), and with it the case in which that could not be written.

**Test:** `TestVoterRestoredWithItsAnchorConfirmsNoOldEpoch`, which was an expected failure. Two tests had expected a confirmation after a restart without a quorum, and now expect one only with a quorum.

**Cost.** A voter that restarts while the archive has no quorum confirms nothing until one returns. With one of two voters stopped and the other restarted, `get` and `ls` succeeded with a warning, the first after 3 s,
and a miss was 503. Such a voter does not end another's restore delay: the miss became 404 about 9 s after the second voter's start, which was as long as that had been stopped. The limit is 30 s.

**Open.** `TestKnownIssueRestartedVoterConfirmsNothingWithoutAQuorum` has the two earlier expectations. Meeting them would fail `TestVoterRestoredWithItsAnchorConfirmsNoOldEpoch`:
a restart and such a restore leave the voter the same files.
