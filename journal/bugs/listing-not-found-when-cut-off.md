# A saved directory was absent at a cut-off server

Found by the history tester, a model (`history/listing-not-found-when-cut-off`). `ls`, `versions`, `diff` and a gateway said "not found", and `get -r
--delete` emptied a correct copy.

**Cause.** They pinned the epoch that `Refresh` found without a confirmation, and absence is provable in an old epoch.

**Fix.** Readers use `FindNewestEpoch`. An empty listing in an unconfirmed epoch, also of the root, is `ErrUnconfirmed`, and `--delete` needs
`Refresh`. See [confirmation.md](../confirmation.md).

**Test.** `TestIsolatedServersConfirmNoAbsence` (client), `TestCommandsReportNoAbsenceAndDeleteNothingWithoutConfirmation` (commands). They failed on
420af68.

**Script.** Passes: no request reports the directory as absent. It also passes with `--control`.

**Cost.** See [confirmation.md](../confirmation.md).
