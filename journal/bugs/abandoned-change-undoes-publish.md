# An abandoned change undid a later `publish` or `retire`

[Fences](../fences.md) have replaced both fixes below, and ended what was still open.

**Found by** the model that fixed [timed-out-change-undoes-rollback](timed-out-change-undoes-rollback.md), as the case that its wait misses. On real processes: a replacement
exits 5 in a partition, two of seven voters pause with it in their pools, the others restart, and the earlier content is confirmed as unchanged. The two resume, and the replacement is certified (1 of 8 runs).

**Cause.** A signed publication stays valid for 1,000 epochs, and a command has no prior for a path that it leaves as it is. "Not found" from `retire` did not stop a pending addition either.

**Fix.** Format 3 has a cancellation, which expires every publication up to a last valid epoch. A client records each submission before it sends it, so a killed process leaves
a record too, and the next command cancels it before it plans. No voter's honesty, pool or clock matters then. In every format, voters also drop a change 60 s after its last submission. It used to outlast any outage.

| Other option | Why not |
|---|---|
| Cancel in every command, which needs no record | Each command then expires the changes of all running ones, and changes the membership root. With 8 publishers that each update a small directory 10 times, the slowest command took 3.07 s, against 1.07 s (one run each, on a loaded machine). A change that takes longer to send than the interval between others' commands would never be certified |
| Cancellations by path | The paths would be certified state, which every client fetches with the membership |
| A short validity that the command renews | In epochs, a busy mesh expires a large change on its way. In header time, a locked proposal outlasts it |

**Another machine** has no record. Its command could be undone by a change that was submitted in the last minute, was in a locked proposal,
waited in a paused server's socket, or was kept by a faulty server. [Intents](#intents) cover that case.

**Tests,** seen to fail: `TestUnchangedPublishCancelsAnAbandonedChange`, `TestRetirementCancelsAnAbandonedAddition` and `TestVotersDropAChangeThatNobodyResubmits`.
`TestCancellationExpiresEarlierPublications` has the rule.

**Real processes,** with a proxy that delivers the change after the later command (one run each): before the fix it took effect after exit code 5, after SIGKILL,
and after "not found" from `retire`. Now it does in none of these.

**Cost.** One directory sync for each submission. After an abandoned change, one more epoch, and running commands whose changes are no newer submit them again.

**Attempt failed:** cancelling in every command was built again, since another machine cannot see a change in a paused server's socket. On loopback an update of 15,000 files still succeeded (4 of 4 runs).
A `publish` of 5,000 files over 2 Mbit/s did not, beside a publisher that repeated an unchanged file every 3 s: it exited 5 after 84, 65 and 82 s with nothing saved, against success after 23, 24 and 23 s.
That breaks saving with a quorum and no fault.

## Intents

**Fix,** by the publishing fixer, a model. A client registers each publication with more voters than a quorum can do without, and only then sends it. A later command lists those of its paths at a quorum,
and cancels only if one is no longer renewed. So it finds the change wherever that waits, and leaves running commands alone. No certified rule changes, and no intent affects a vote.

| Rejected | Why |
|---|---|
| Voters refuse a change whose submitter has left | A locked proposal is never refused, and a request in a paused server's socket looks new |
| Voters refuse a change that is older than a later one of its paths | Priors do that already. The later command has no change |
| A precondition that a running command renews | Only a change makes it false |
| Register with a quorum | A client can save through a server that reaches only a proposer and a third of the voters |

**Tests.** `TestPublishCancelsTheAbandonedChangeOfAnotherMachine` is the former expected failure, in a mesh that serves the route. `client/publish_intent_test.go` and `internal/consensus/intent` have the others.

**Real processes,** 4 servers, one run each. A proxy delivered the change after a command with another cache directory:

| Case | Before | Now |
|---|---|---|
| Exit code 5, a restart of every server, `publish` | Undone | Kept |
| The same with `retire` | The file appeared | It stayed absent |
| SIGKILL, `publish` | Undone | Kept; the command took 7.7 s |
| 5,000 files over 2 Mbit/s, beside an unchanged `publish` every 3 s | 30 s | 31 s |
| The same, with that file between the 5,000 | 32 s | 31 s; the other commands took up to 4.5 s |

**Cost.** Each save takes one more round trip to a server and from it to a third of the voters, and a synced file on each voter. Not measured on a wide-area network.
A listing takes another, and about 4 s beside a slow change of the same range of paths. Without a quorum, the `publish` of a directory now waits before its upload.

**Still open.** The answers are one server's word, and the two sets of voters may share only one: `TestKnownIssueLyingServerHidesAnAbandonedChange`. An intent is also missed if those voters have lost their disks or votes,
or if the client or the server is an earlier build. Answers that a quorum signs would cover the liar, and were not tried.
