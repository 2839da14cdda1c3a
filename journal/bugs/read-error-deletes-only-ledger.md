# One read error deleted the only ledger

Found by the operator tester, a model (`operator/read-error-deletes-only-ledger`).

**Symptom.** One `EIO` at the start made a sole server delete its intact ledger, and answer 503 for good.

**Cause.** `EIO` and `ENOENT` counted as corruption, and the remedy for corruption was deletion. The package assumed that peers have everything.

**Fix.** [docs/design/recovery.md](../../docs/design/recovery.md) has the rules: one classification of read errors for all stores, a read-only opening first, a second look, renaming in place of deletion,
retries of the renamed ledger, and deletion only after a further epoch. The anchor is saved when the services stop, so that no earlier epoch replaces a failed ledger.

**Rejected.**
- Deleting once the replacement reaches the anchor. The anchor of a voter among many lags by up to an epoch interval, so a stale peer could satisfy it.
- One slot for the old ledger. If a second one fails and neither opens, nothing shows which is later. Four are kept, and then the server stops replacing.
- Never setting aside after `EIO`. A bad sector is permanent, and peers can replace it.

**A wrong first version.** It only swapped directories. The fault test then found a ledger with a damaged old page and one epoch more than the backup file: the two were swapped until all four slots were used.
The later epochs are now imported from the damaged ledger, and a ledger that is only such a copy takes no slot.

**Tests.** `TestSoleServerSurvivesReadErrorsOfAnyOneFile` (`EIO`, `EACCES`, `ENOENT` and `EMFILE` at each file of the ledger and the object store), `TestSoleServerReplacesNoUnreadableState` (`ELOOP` at every other file,
whose code has no file system to replace), `TestSoleServerSurvivesDamageToAnyOneFile` (5 kinds), `TestDamagedLedgerIsKeptUntilItIsReplacedAndNoRouteAnswersMeanwhile`, `TestLedgerStaysInPlaceOnceTooManyAreSetAside`,
`TestEpochsAfterTheBackupAreImportedFromTheDamagedLedger` and `TestUnreadableAnchorIsNotTakenForLost`. Each was seen failing with a part of the fix reverted.

**Cost.** Each start replays the log twice. A recovery needs space for two ledgers. An anchor or a voting state that the server may not read stops its start. An object that fails a read is still quarantined until a scrub.

The script passes with and without `--control` (one run each).
