# A returning mirror rolled a recovered archive back

**Found by** the operations tester, a model: `operations/returning-mirror-rolls-back-recovery`. After both voters were lost, the owner restored the founder's backup and saved 30 files.
A mirror then returned with the lost epoch in which the second voter had joined. The founder went from epoch 35 to epoch 5, where it had no quorum.

**Cause.** A change of voters prevails over what the former voters signed instead, whoever sends it. That is right for a snapshot that was restored by accident, and wrong for a deliberate recovery.

**Fix.** A start without an anchor file records its time. A history with other voters, whose last epoch is older than that time and than the ledger's newest, is accepted only from one of its voters.

| Option | Result |
|---|---|
| Always require a voter as the sender | A restored snapshot would keep confirming saves while only mirrors of a stalled archive reach it |
| Never yield after a recovery | An owner who emptied `anchor` while the archive was alive would fork it for good |
| A field in the anchor file | 420af68 would ignore the anchor after a rollback |

**Test.** `TestRecoveredLedgerYieldsOnlyToAHistoryThatMayContinue` failed without the fix.

**Cost and limits.** The mirror stays on its history until its operator empties its data directory and `anchor`. If a voter that was thought lost returns, its history
still prevails, and the later saves are listed in `lost-changes.json`. A clock that is far behind at the recovery gives the old behavior.

## The regression

The ledger tester, a model, showed the cost of that fix (`fork-outlasts-contact-with-mirror`): the founder ignored the mirror and confirmed 5 saves, which were lost when the other voter
returned after all. Until that return the founder sees the same as in the original find. So it now keeps its ledger, but accepts no change for two epoch intervals after each such proof
from a server of that history. Both scripts pass. `TestVoterAcceptsNoChangeBesideAnotherHistory` failed without the check.
Saving stops until a lost voter returns, or the mirror is emptied or blocked.

Another tester, a model, found three gaps in that: a restart or the expiry forgot the proof (`restart-forgets-lost-history`), `status` hid it (`status-hides-refusal-of-changes`), and a voter with it
still prepared others' proposals (`voters-save-beside-lost-history`). The proof's sender is now stored without an expiry, and is reported as a stall.
`TestConflictOutlastsARestartUntilItsPeerIsBlocked` and `TestVotersPrepareNoChangeBesideAnotherHistory` cover that. That script still lost 3 saves, in place of 14, since each voter had to draw the mirror for a comparison.

A server now sends the proof to every voter, and a voter repeats that. Only naming the mirror was rejected: a voter may be unable to reach it. Several holders are stored, so that blocking one does not hide another (`second-lost-mirror-is-forgotten`).
`TestProofOfALostHistoryReachesEveryVoter` failed without the message, and `TestConflictReportIsVerified` has the false reports. The script then confirmed no save.
A faulty member that has the lost chain can name any silent server of that history as its holder. The log names the sender. Saves before the first comparison are still confirmed.

A history with the same voters has [its own entry](longer-lost-history-rolls-back-recovery.md).

## What stays open

`TestKnownIssueReturningVoterUndoesARecovery`: a voter of the lost history moves the archive back to it. To that voter the recovered servers are former voters, which must never move it.
If they did not yield either, the fork could be permanent, as in the second option above.

No fix can exist: both histories hold confirmed saves under the same epoch numbers, and an epoch has one root, so one side's certificates end on contact. The returning voter cannot yield, since no current server may follow former voters.
The recovered servers have the same files and messages as former voters whose machines were restored from backups without `anchor` while the archive lived, and those are promised to return on first contact.
Refusing saves until the lost voters answer would prevent it, but the backup does not name them.
