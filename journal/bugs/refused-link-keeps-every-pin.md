# Without hard links, one lost save stops the expiry of every pin

**Found by** the tester of the last fixes, a model, on real processes. A mirror returned after a recovery, and each `linkat` failed with `EPERM`. It kept 7 of 7 expired pins, and the control none.

**Cause.** [A failed link now suspends the expiry](failed-link-deletes-lost-save.md), and `linkLostFile` never copies the file instead.

**Open.** That fix stays, since without it the same run deleted the last copy of a confirmed save. A copy is left to try; it needs a reservation of space.

**Test.** `TestKnownIssueRefusedLinkKeepsEveryPin`.
