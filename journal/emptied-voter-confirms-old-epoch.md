# An emptied voter confirmed an old epoch

**Found by** the second core tester, a model (`core2/emptied-voter-confirms-old-epoch`). Of four voters, one missed a save, one lost its data directory after it, and two were paused.
The first two answered 404 for the saved file, and `get -r --delete` deleted a correct local copy of it.

**Cause.** A confirmation counts voters that say that they signed no later epoch. The emptied voter copied the lagging voter's ledger, which satisfied its anchor, and then said so although it could not know.

**Fix,** by the consensus fixer, a model. A voter that starts without a voting state, or with a ledger behind that state or its anchor, answers polls as not ready until Restart has finished.
The quorum that answers Restart includes another signer of each certificate, which supplies the epoch or its lock. No message changes.

**Test,** seen to fail: `TestVoterThatLostItsVotesConfirmsOnlyAfterAQuorumAnswered`. The script passes, with and without `--control`.

**Cost.** Such a voter counts for no confirmation until it has reached a quorum once. Misses that depend on it get 503, and reads are marked.

**Still open.** A backup that is no older than the anchor looks like a restart: `TestKnownIssueVoterRestoredWithItsAnchorConfirmsAnOldEpoch`. Applying the rule to every start would close that.
Without a quorum, a plain restart would then turn every miss into 503 in an archive of two voters, and each returning voter would serve only after its whole restore delay. That was not tried.
