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

## The wait was not enough

The voter can ask only the servers of the membership that it has fetched. If all of those missed the admission of every server with a later epoch, it still forked.
The second ledger tester, a model, also showed that it skipped the wait if its first peer predated its appointment as the sole voter, and read that an unwritable `anchor` or a holder of another history ended the wait.
The threat model's promise, that such a founder never certifies, had been narrowed to match.

**Fix,** by a later ledger fixer, a model: the second option above, since no wait can rule out an unknown server. The promise has its old text again.

- The marker now stays until other voters confirm the ledger, in the way that they confirm a miss. While it exists, a sole voter proposes and confirms nothing. Deleting it is the operator's decision to recover from that ledger.
- Every new server has the marker, so it claims a vote only after that confirmation. Otherwise the standby of a sole operator could take the vote and then not use it.
- If `anchor` cannot be written, the marker is in the data directory. If neither can, the services do not start.
- A server with another header of an epoch counts as absent.

Rejected: ending the state at the first epoch that is dated after the start. A slow clock would end it early, and a fast one would stop a new voter.

**Tests,** each seen to fail without its part: `TestEmptiedSoleVoterLosesNoEpochOfAnUnknownServer`, `TestEmptiedSoleVoterCertifiesNoEpoch`, `TestEmptiedSoleVoterWithAnUnwritableAnchorStaysEmptiedAcrossRestarts`
and `TestEmptiedSoleVoterAwaitsAServerWithAnotherHistory`. On real processes, with the only current server unknown and stopped, the saved file was 503 and no save succeeded in 40 s.
After that server's return, the deletion and a restart, two saves took 0.7 s and the file was 200 everywhere (one run).

**Cost.** A sole voter that loses both directories needs its operator before it saves or answers 404 again. Beside other voters, an emptied founder votes as before.
