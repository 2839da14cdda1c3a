# A restored server abandoned the only ledger at its next start without an anchor

Found by the tester of the ledger's fixes, a model (`ledger-review/restored-server-abandons-only-ledger`).

**Symptom.** A sole server was restored behind its archive file's checkpoint, and passed that epoch. Without its anchor, it then set its ledger aside and waited forever.

**Cause.** Only the anchor recorded that the checkpoint was lost. `AcceptRestoredLedger` disregarded a later checkpoint, but kept an earlier one, which the ledger contradicted.

**Fix.** A sole voter whose anchor file is absent, damaged or unwritable takes its ledger as the anchor if that has reached the checkpoint, and the checkpoint names no other voter. An intact anchor has the same effect.

**Rejected.** Reinstating an abandoned ledger when the anchor is absent: an unwritable anchor is always absent, so a true fork would return at each start.

**Test.** `TestSoleVoterWithoutAnAnchorKeepsALedgerPastALostCheckpoint`, seen failing without the fix.

**Cost.** An archive file alone does not end a sole voter's fork that is longer than the checkpoint. A peer's proof, or an empty data directory, does.

The script passes with and without `--control` (two runs each).
