# One bit in a settings file deleted the only ledger

Found by the consensus tester, a model (`consensus/sole-server-deletes-its-ledger`).

**Symptom.** A flipped bit in Pebble's `OPTIONS` file, which holds no data, made a sole server delete its ledger.

**Cause and fix.** As in [read-error-deletes-only-ledger.md](read-error-deletes-only-ledger.md). The ledger also hides that file from Pebble, which writes another at each opening.
Real damage is repaired from the [backup file](live-backup-unusable.md).

**Test.** `TestSoleServerSurvivesDamageToAnyOneFile`, seen failing with the check of blob files reverted. **Cost.** None of its own.

The script passes with and without `--control` (one run each).
