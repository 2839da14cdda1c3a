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

**Members.** A history that differed only in its members went unreported if that peer lacked the certificate. `Membership.MayDescendFrom` needs none: lists only grow, revocations and removals are final,
and equal revisions have equal settings. The server also asks six other peers for the certificate. `TestImportOverALostChangeOfMembersNeedsNoCertificateOfItsEpoch` (10 cases) and two new cases of the test above
were seen failing without that. The editor's test fixture asserts the converse after every edit. It costs up to 2 s more before an import if a peer is silent, and was not run on real processes.

**Passed revisions.** The archive may have advanced the same revision further than the lost change did, while no peer has the certificate, as after a week. Each ledger therefore records the membership root
on both sides of a change. The importing server asks its voters for that of its epoch (`catchup.descent/1`), and abandons its ledger if more than f reached the imported membership through another.
`TestVotersShowALostChangeOfMembersWithoutItsCertificate` was seen failing without that. It costs 86 bytes for each change, and up to 2 s before such an import if voters are silent.
This path was not run on real processes, which would need 10,080 epochs.
Considered first: keeping the certificates around each gap in time. A quick restore leaves no gap, and header times can go backwards.
Rejected: a list of past roots in the membership, which every client downloads and an operator
could grow without bound, and abandoning the ledger when in doubt, which any long outage would then cause.
For a gap of fewer than 9 epochs, see [returning-mirror-stays-on-lost-history](returning-mirror-stays-on-lost-history.md).

**Cost.** An import reads the differing pages once more, and makes one more call after a change of members. Not timed.

The script passes with and without `--control` (two runs each).

Since a save needs two copies, the script's default set-up is impossible: the voter cannot save while the other operator's only server is stopped.
With `MIRROR_KIND=standby` it has the same trigger, and passes (one run). So does `TestImportOverAnotherHistoryReportsAnObsoleteLedger`.

**Open.** At most f of the server's voters know its epoch's membership, since the others have left, imported across it or ran an earlier release (`TestKnownIssueImportHidesALostChangeOfMembers`).
The server follows the archive, and only the report is missing.

No fix can exist in formats 1 to 3: a revision does not say which changes advanced it, so a history with the lost change and one with another change that later ones overwrote reach the same membership.
With the certificates gone, the two differ only in the word of at most f voters, or of mirrors, who may lie.
