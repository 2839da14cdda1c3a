# A restored founder confirmed a save that was lost

Found by the tester of known bugs, a model (`known/restored-founder-confirms-lost-save`).

**Symptom.** A founder that was restored whole, and isolated for some seconds, answered 404 for a saved file and confirmed another, which it then discarded.

**Cause.** It took its start for a restart after 2 s, and the return to the archive deleted the only record of its branch.

**Fix.**
- The archive can have grown only while the data directory was out of use. One of up to three voters that reaches no running peer waits that long to be dialed, up to 30 s. The time of last use is the content of a file, which any restore preserves.
- With a lost or never written anchor it answers after 2 s, because deleting the anchor is the documented restore, but its vote waits as long.
- One network prefix gets one of the links for unknown keys at a time, and one a second.
- An abandoned branch keeps its ledger, links to its files, and a list of the changes that the archive lacks.

A later fixer, a model, found two cases in which the downtime showed the risk and the vote still began after 2 s:

| Case | Delay before, and after, in virtual time | Fix |
|---|---|---|
| A mirror is restored with the founder. It has no delay, and a ready peer ended the founder's | 2.4 s, 30 s | Every server has the delay, and reports it in its status. Only a peer that is past its own ends another's |
| Four or more voters | 2.1 s, 30 s | They wait too |

`TestServersThatWereStoppedTogetherDoNotShortenTheRestoreDelay` was seen failing without that. A mirror of an earlier release reports no delay, and still ends the wait.
On real processes that were all stopped for 15 s, a voter was ready after 14.4 s in place of 2.3 s with a mirror, and 16.0 s in place of 2.2 s among four. An immediate restart of all took 2.2 to 2.4 s,
and the return of one beside running peers under 0.2 s, as before (one run each).

**Rejected.** Waiting for good after a long stop, or while a known member is unreachable: every archive of one voter would need its operator after each power cut, and a mirror without a vote could stop all saves.
A limit of 60 s, which I tried first: the first save after an upgrade from stored data then exceeded the 45 s of the compatibility test.

**Remainder, which has no fix.** Take two machines with equal bytes: one was off for a day, and the other is a day-old snapshot of a founder whose archive has grown. While no message arrives, their programs
see the same inputs. The first must confirm saves after some finite time, so the second does too. Isolation beyond the delay therefore still forks, and so does a restore that also sets the clock back.
An unreachable member and an unwritable anchor do not tell the two apart either: the machine that was off can have both. A resumed memory snapshot does not start, and so has no delay. None could be tested here.

**A fork that has changed its own voters has no fix either.** Let the voters V certify a change to A in the archive, and their restored copies a change to B. A server of each side then holds one change by V,
and receives a conflicting one by V. Exchange the names, and the inputs are the same, so a rule that moves the fork's servers also moves the archive's. Whoever holds the keys of V chooses the epoch, time, length and voter count
of its branch, so none of them can decide. A server's own signature on the other branch shows only that a copy of it ran, and not which one is the copy. Stopping both sides would let one old snapshot stop the archive.
Only an input from outside decides: a server abandons a ledger that contradicts the checkpoint of its archive file.

**Tests.** `TestIsolatedSoleVoterWaitsForAsLongAsItWasStopped`, `TestAbandonedBranchKeepsItsFilesAndListsItsChanges` and `TestOnePrefixCannotTakeEveryUnknownLink`, seen failing without their fix.

**Cost.** After a stop of 30 s or more, a whole archive starts 30 s late, and so does a voter that reaches nobody. Every server writes 20 bytes every 2 s.

The script passes with and without `--control` (one run each). It isolates the founder for about 18 s.

No fix can exist for `TestKnownIssueIsolatedSnapshotForks` or `TestKnownIssueForkWithNewVotersOutlastsContact`. In each, two executions above give a server the same inputs.
The promise that saving resumes by itself forbids waiting in the first. The promise that no current server follows a fork forbids yielding in the second.
