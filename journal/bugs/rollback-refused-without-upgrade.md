# 420af68 refuses an archive that was upgraded to format 2 (open)

Found by the tester of the ledger's fixes, a model (`ledger-review/rollback-refused-without-upgrade`).

**Symptom.** In an archive that began in format 1 and has format 2, one start of this release keeps 420af68 from opening the ledger. Nothing is deleted.

**Cause.** The head has version 2, which [keeps 3b09a2e from deleting the ledger](downgrade-deletes-ledger.md).

**Why it stays.** I compared what both releases check before they decode the membership: `volume.json`, Pebble's version and format, and the head's version and archive.
The checks are the same, except one for foreign files that only 420af68 has. So a directory that 420af68 opens is one in which 3b09a2e reaches the membership, fails to decode it, and deletes the ledger.
A refusal is the smaller harm.

**Rejected.** Version 1 below format 3, with a warning against 3b09a2e.

The manual states the limit and the way back. `TestKnownIssueRollbackRefusesAnArchiveUpgradedToFormat2` shows it.
The script shows the bug, and passes with `--control` (one run each).

No fix can exist: both releases are published and apply the same checks, so any directory that 420af68 opens is one whose ledger 3b09a2e deletes. The promise that saved data is never lost forbids that.
