# A restored founder confirmed a save that was lost

Found by the tester of known bugs, a model (`known/restored-founder-confirms-lost-save`).

**Symptom.** A founder that was restored whole, and isolated for some seconds, answered 404 for a saved file and confirmed another, which it then discarded.

**Cause.** It took its start for a restart after 2 s, and the return to the archive deleted the only record of its branch.

**Fix.**
- The archive can have grown only while the data directory was out of use. One of up to three voters that reaches no running peer waits that long to be dialed, up to 30 s. The time of last use is the content of a file, which any restore preserves.
- With a lost or never written anchor it answers after 2 s, because deleting the anchor is the documented restore, but its vote waits as long.
- One network prefix gets one of the links for unknown keys at a time, and one a second.
- An abandoned branch keeps its ledger, links to its files, and a list of the changes that the archive lacks.

**Rejected.** Waiting for good after a long stop, or while a known member is unreachable: every archive of one voter would need its operator after each power cut, and a mirror without a vote could stop all saves.
A limit of 60 s, which I tried first: the first save after an upgrade from stored data then exceeded the 45 s of the compatibility test.

**Remainder, which has no fix.** Take two machines with equal bytes: one was off for a day, and the other is a day-old snapshot of a founder whose archive has grown. While no message arrives, their programs
see the same inputs. The first must confirm saves after some finite time, so the second does too. Isolation beyond the delay therefore still forks, and so does a restore that also sets the clock back.
A fork that has changed its own voters stays, because yielding to former voters would let a stolen old key move any server.

**Tests.** `TestIsolatedSoleVoterWaitsForAsLongAsItWasStopped`, `TestAbandonedBranchKeepsItsFilesAndListsItsChanges` and `TestOnePrefixCannotTakeEveryUnknownLink`, seen failing without their fix.

**Cost.** After a stop of 30 s or more, a whole archive of up to three voters starts 30 s late. Those servers write 20 bytes every 2 s.

The script passes with and without `--control` (one run each). It isolates the founder for about 18 s.
