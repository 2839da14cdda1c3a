# After a restore, 420af68 deleted the only ledger

Found by the tester of the ledger's fixes, a model (`ledger-review/rollback-after-restore-deletes-ledger`).

**Symptom.** 420af68 ignored the anchor of a restored server, took the archive file's lost checkpoint, and deleted the ledger as a fork.

**Cause.** The anchor kept `lost_header_hash` for good, and that release refuses unknown fields.

**Fix.** The anchor omits the field once it has reached the checkpoint's epoch, since the archive file then replaces nothing. Before that epoch, 420af68 is behind the checkpoint and waits (by its code; not run).

**Rejected.** A separate file: it needs a second atomic write, and 420af68 would behave the same.

**Test.** `TestAnchorOmitsTheLostHeaderOnceItHasThatEpoch`, seen failing without the fix.

**Remainder.** 420af68 still deletes a ledger that contradicts the archive file if the anchor is lost, or if a crash left the anchor just before that epoch. `ledger.backup` remains.
Only a new archive file prevents that, and the manual asks for one.

The script passes with and without `--control` (two runs each).
