# An expired pin could delete a lost save before its report

A lead of the fourth operations tester, a model, from the code. A test reproduced it with a real server whose abandoned ledger could not be opened.

**Cause.** The report of an abandoned history links the bytes of its saves. The collector did not wait for it, and took those objects for the orphans of expired pins.

**Fix.** No pin is released while a `ledger.abandoned-N` lacks `lost-changes.json`.

**Test**, seen to fail without the fix: `TestLostSaveOutlastsItsPinUntilItsLedgerIsReported`.

**Cost.** If that ledger stays unreadable, uncertified uploads stay until the operator deletes it, including any of purged bytes. Each start logs the error.
