# A large epoch marks answers and loses rounds

**Found** by a model, on 600 servers with 150 voters that loaded 800,000 files beside 20,000 reads a second.

**Symptom.** At the first commit of 100,000 files, all clients stalled for 0.7 to 1.8 s, and 16,177 answers were marked. 181 renewals of servers failed, which is one slot. The next epochs needed up to five rounds.

| Cause | Fix | Test |
|---|---|---|
| A voter signed only epochs in its ledger, and the parent for 3 s after that. While between one and two thirds had stored the epoch, no header had a quorum | A voter signs the verified header that it is storing. The collector prefers the parent while a quorum signs it | `TestUnevenStoresOfALargeEpochMarkNoRead` |
| A server that was still storing held each later client for 1 to 3 s before its 503, and handed out the parent's last certificate until it ended | It refuses at once, a second before that end | `TestSlowServerHandsOutNoEndingCertificate`, `TestServerThatStoresALargeEpochRefusesALaterClientWithoutAPoll` |
| A voter that was still storing answered probes, so its round timed out, and the next timeout grew | A probe of an upcoming proposer waits for the store | `TestProposersThatStillStoreAnEpochAreSkipped` |
| Messages announce an epoch before it is stored. The request for it was refused, the snapshot after that proved nothing, and the peer's operator was backed off | That request waits for the store | `TestEpochThatIsAnnouncedDuringItsStoreIsServedAfterIt` |
| A server over two epochs behind imported pages. For a commit that costs 26 µs a file, against 9 for its replay, so it fell further behind | It replays epochs that have committed more than they have staged | `TestLaggingServerReplaysTheCommitOfAStage` |

The run's data cannot tell the shares of the first two causes apart.

The next run loaded 2 million files with all but the last fix, and with a ledger whose commits are nine times cheaper. It marked no answer outside its power loss. Small saves had a p99 of 12.6 s while files were staged, and 18.4 s during the commits.

| Option | Why it was not built |
|---|---|
| Commit off the event loop | Statements never used that loop, and a voter can neither build nor check the next epoch before its store |
| Switch to the new header at its certificate | No server could serve it for the whole store |
| Sign the parent until a quorum has stored the epoch | Deadlines would depend on other voters, and every command after a large epoch would wait longer |
| Send the change set to servers without a vote before it is stored | They often share a machine with a voter, whose store is on the path of every save |

**Cost.** While most voters store an epoch, a slot takes two collections. Collectors of the last release ignore an unstored signature, and behave as before.
