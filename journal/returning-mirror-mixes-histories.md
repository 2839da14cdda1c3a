# A returning mirror imported a new history over its own

Found by the tester of the ledger's fixes, a model (`ledger-review/returning-mirror-mixes-histories`).

**Symptom.** A mirror was offline while the sole voter was restored. It then imported the voter's history, answered 404 for 4 saved hashes, and overwrote the only ledger with the lost saves.

**Cause.** A chain omits most headers, so it does not show descent. `Ledger.install` assumed descent, and indexed only the entries that changed after its own epoch.

**Fix.** `Tree.CheckDescent` undoes the target's changes after the ledger's epoch, and compares the result with the ledger's manifest. It reads only the pages that differ.
Every import runs it, also one of a local copy. If a peer's manifest fails it, the server abandons its ledger and reports the lost changes.
If the membership differs, the server also asks the peer for the certificate of its own epoch, and abandons the ledger if its voters have certified another header.

**Rejected.**
- Rebuilding the index: it corrects the answers, and still hides the loss.
- Fetching every header of the gap: servers prune certificates, and an import skips them.

**Tests.** `TestImportOverAnotherHistoryReportsAnObsoleteLedger` (all 10 cases) and `TestImportOverALostChangeOfMembersReportsAnObsoleteLedger` were seen failing without the fix.
`TestIndexOfOldVersionsIsTheSameAfterCommitsImportsAndRebuilds` imports across every kind of change, and so shows that a true descendant is accepted.

**Open.** A history that differs only in its members goes unreported if the peer lacks that certificate (`TestKnownIssueImportHidesALostChangeOfMembers`). A membership has no history to compare.
For a gap of fewer than 9 epochs, see [returning-mirror-stays-on-lost-history](returning-mirror-stays-on-lost-history.md).

**Cost.** An import reads the differing pages once more, and makes one more call after a change of members. Not timed.

The script passes with and without `--control` (two runs each).

Since a save needs two copies, the script's default set-up is impossible: the voter cannot save while the other operator's only server is stopped.
With `MIRROR_KIND=standby` it has the same trigger, and passes (one run). So does `TestImportOverAnotherHistoryReportsAnObsoleteLedger`.
