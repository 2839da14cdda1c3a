# Three gaps in the check of the remaining quorum

**Found by** the consensus reviewer, a model, in the fix of [rotate-key-loses-quorum](rotate-key-loses-quorum.md).

| Script of `consensus-review` | Cause | Fix |
|---|---|---|
| `vote-transfer-bypasses-quorum-check` | A transfer to a stopped standby keeps the number of voters, so no probe ran | Probe whenever a key's vote ends and the quorum stays. A key that the change adds counts as answering |
| `concurrent-removals-bypass-quorum-check` | The check ran once, and the change was proposed against a later voter set | Voters drop a change that needs a probe if another operator's voter changed after the submitter's check, which is then repeated. A proposal ends at most one vote by a membership change |
| `quorum-refusal-reported-as-timeout` | The refusal was a 503, which the client retries | It is a 409, and the client counts those as it counts rejections |

Rejected: probing in the proposer, whose event loop must not wait. Also rejected: dropping on a voter change of the edited operator, which could then delay its own removal.

**Tests,** seen to fail: `TestVoteIsNotTransferredToAStoppedStandbyThatTheQuorumNeeds`, `TestConcurrentChangesKeepTheQuorum` and `TestQuorumRefusalIsReportedUnlessOtherServersAccept`.

**Cost.** A delegated change is probed twice. A released proposer has none of these rules. The preview does not name the successor.

**Scripts:** all three pass, with and without `--control`.
