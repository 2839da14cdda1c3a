# An abandoned change undid a later `publish` or `retire`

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

**Still open.** A command with another state directory, or an unwritable one, has no record. It can be undone by a change that was submitted in the last minute, is in a locked proposal,
waits in a paused server's socket, or is kept by a faulty server: `TestKnownIssueAbandonedChangeUndoesAnotherMachinesPublish`. When to cancel is the client's decision, so a better rule needs no new format.

**Tests,** seen to fail: `TestUnchangedPublishCancelsAnAbandonedChange`, `TestRetirementCancelsAnAbandonedAddition` and `TestVotersDropAChangeThatNobodyResubmits`.
`TestCancellationExpiresEarlierPublications` has the rule.

**Real processes,** with a proxy that delivers the change after the later command (one run each): before the fix it took effect after exit code 5, after SIGKILL,
and after "not found" from `retire`. Now it does in none of these, and still does with another cache directory.

**Cost.** One directory sync for each submission. After an abandoned change, one more epoch, and running commands whose changes are no newer submit them again.

**Attempt failed:** cancelling in every command was built again, since another machine cannot see a change in a paused server's socket. On loopback an update of 15,000 files still succeeded (4 of 4 runs).
A `publish` of 5,000 files over 2 Mbit/s did not, beside a publisher that repeated an unchanged file every 3 s: it exited 5 after 84, 65 and 82 s with nothing saved, against success after 23, 24 and 23 s.
That breaks saving with a quorum and no fault.

**A fix is left to try:** a publisher could register each submission with a quorum of voters before it sends it, so that any command can find an abandoned one. That needs a new request, durable state and a round trip for each save.
