# A future-dated archive file made a voter abandon its ledger

**Found by** the recovery reviewer, a model, on real processes. A voter that started without an anchor abandoned a healthy ledger, refused every epoch, and stopped saving. A regression of db79d18 and 2206eeb.

**Cause.** The [test for a lost history](voter-behind-anchor-imports-lost-history.md) compared times with the archive file's checkpoint, which a wrong clock had dated after its descendants.

**Fix,** by the saving fixer, a model. The test does not apply while that checkpoint stands in for a lost anchor file.

**Test,** seen to fail: `TestFutureDatedArchiveFileRefusesNoDescendant`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** By reading, an archive file from after a recovery does not keep an empty server from importing the lost history.
