# A damaged blob file crashed every start

Found by the consensus tester, a model (`consensus/damaged-ledger-blob-crash-loop`).

**Symptom.** With a damaged or missing `.blob` file, each start ended in `panic: unknown metadata type`.

**Cause.** Pebble 2.1.7 panics on any corruption error from opening a blob file, also in its own goroutines.

**Fix.** The ledger's file system checks the footer when a blob file is opened, fails the ledger itself, and gives Pebble a plain error. A file that is absent at the start never reaches that file system,
so the read-only opening checks each one that Pebble's manifest names. **Rejected.** `recover`, which cannot reach Pebble's goroutines.

**Test.** `TestSoleServerSurvivesDamageToAnyOneFile`, seen panicking without the fix. **Cost.** One more read for each opening of a blob file.

The script passes with and without `--control` (one run each).
