# A renewed archive file let a voter import a lost history

**Found by** the recovery reviewer, a model, on real processes. A recovered sole voter got a new data disk and a current archive file, imported the lost history, and undid a save. A regression of 1cd3335.

**Cause.** The [exception for the archive file's checkpoint](future-dated-archive-file-abandons-ledger.md) also applied if an intact anchor file had that header.

**Fix,** by the saving fixer, a model. It applies only after a start without a valid anchor file.

**Test,** seen to fail: `TestArchiveFileOfTheAnchorsEpochKeepsTheGuard`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** None known.
