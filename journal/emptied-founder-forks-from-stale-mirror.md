# An emptied founder certified on a stale mirror's epoch

**Found by** the second core tester, a model, on real processes.

**How it showed.** The sole voter lost its data directory and its anchor. It fetched the ledger from a mirror that had missed a save, while the current mirror
was paused for 13 s, and certified another header for that epoch. The saved file was then 404 everywhere. If the vote had moved to the paused mirror, the founder
confirmed a save on a fork.

**Cause.** Without an anchor, any epoch from the archive file's on satisfies `RequiredEpoch`. Restart among one voter proves nothing, and the stale mirror's answer ended the restore delay.

**Options.** Only the last was built.

| Option | Result |
|---|---|
| Always wait for the whole restore delay | A pause of over 30 s loses the save |
| Never certify without a command | Each replaced disk of a sole voter needs a manual step, and the operator knows no more than the servers |
| Wait for a majority of the servers | One server can hold the only copy of a sole voter's certificate |
| Wait for every active server, and for the restore delay | Chosen |

**Fix.** `waitForAllServers` in `internal/consensus/catchup/sole_voter.go`. It precedes `Ready`, because a sole voter also confirms its own epoch to readers.
A file beside the anchor keeps the wait across restarts, since the server writes a new anchor from the first epoch that it fetches. `doctor` and the log name an absent server and that file.
The wait ends at once if the ledger names other voters, so `join` is unaffected. `init` writes an anchor, and a restored backup has a ledger, so neither begins it.

**Tests.** `TestEmptiedSoleVoterWaitsForEveryServerAcrossRestarts`, `TestEmptiedSoleVoterWaitsForTheWholeRestoreDelay`, `TestEmptiedFormerVoterWaitsOnlyForTheChangeOfVoters` and
`TestDeletedMarkerEndsTheWaitForALostServer` fail without the call. The tester's script passes, also with `--former-voter` and with `--control`.

**Cost.** One run each, with a sole voter and two mirrors on a loaded machine:

| Start | Ready after |
|---|---|
| Ordinary restart | 0.3 s |
| Without data and anchor, both mirrors online | 30.8 s |
| The same, one mirror stopped | Not until it returns |
| Then a restart without the marker file | 2.4 s |

A server that claims an epoch which it cannot prove also prolongs the wait, with the same remedy.

**Still open.** The voter can ask only the servers of the membership that it has fetched. If all of those missed the admission of every server with a later epoch, and none of these dials
it within the restore delay, it forks: nothing that it can reach differs from an archive without those servers. `TestKnownIssueEmptiedSoleVoterMissesANewServer` shows that.
From the code, it also skips the wait if its first peers predate its appointment as the sole voter, and a second stale server then supplies that appointment.
