# One error on `anchor` after a restore stopped the voter for good

Found by the second operations tester, a model (`operations2/anchor-error-after-restore-stops-voter`).

**Symptom.** A sole server was restored from a live backup while `anchor` was not writable. It never voted, even after that was corrected and it was restarted.

**Cause.** Only an absent, writable anchor file permits [deleting a later voting state](live-backup-stops-voters.md). The first start kept the state, and wrote the file as soon as it could.
A crash between a sole voter's write of the file and the deletion would have had the same result.

**Fix.** The state is deleted durably before the file is written. The probe now writes a whole anchor, so a full disk does not pass it.
After a failed probe the anchor stays in memory until the ledger reaches the voting state. Meanwhile the server probes each second, and restarts its services on success. `doctor` gets the error.

**Rejected.** Failing the start: a server with a read-only `anchor` would stop serving, although its peers can supply the missing epochs.

**Test.** `TestRestoredVoterVotesOnceItsAnchorIsWritable`, seen failing without the fix. No test covers the crash.

**Cost.** One more synced file at a start without an anchor.
