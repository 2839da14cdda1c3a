# One read error on `ledger.backup` after a restore lost saved files

**Found by** the fourth core tester, a model, on real processes. A live backup's ledger opened at epoch 2, and only its `ledger.backup` had epoch 7. After one `EIO` on that file the server continued from epoch 2, and certified another epoch 3.

**Cause.** The start only logged the error of the import, whatever its class.

**Fix,** by the publishing fixer, a model. A read that gives `EIO` is repeated for 2.5 s. Any other error that leaves the file possibly intact fails a start without a valid anchor file. With an anchor, the server waits for its epoch as before.

**Test,** seen to fail: `TestUnreadableBackupFailsOnlyAStartWithoutAnAnchor`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** A file that keeps giving `EIO` delays the start by 2.5 s, and then counts as damaged.
