# A lagging ledger voided the pin of a valid upload

An audit and storage tester, a model, read it from the code. A server whose ledger was rebuilt from a lagging peer deleted an `--allow-purged` upload for which it had signed a receipt.

**Cause.** A pin that was ahead of a caught-up ledger [counted as one of a lost history](lost-history-pin-delays-purge.md).

**Fix.** The pin records the time of its epoch's header. It is void only once the ledger has a later header at an earlier epoch. Until then each pass of the collector decides again.

**Test**, seen to fail without the fix: `TestLaggingLedgerKeepsAnUploadThatAllowsPurged`. It was not run on real processes.

**Cost.** While such a pin is undecided, the collector scans every purge each 30 s. Pins without the time keep the former rule.
