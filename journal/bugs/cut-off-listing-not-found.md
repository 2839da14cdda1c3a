# Commands and reports said "not found" through a cut-off server

Found by the consensus tester, a model (`consensus/cut-off-listing-not-found`). It affected `ls`, `get -r`, `versions`, `export`, `verify`, `retire`,
a gateway, `/v1/holders`, `/v1/epochs/N` and the dashboard.

**Cause.** That of [listing-not-found-when-cut-off.md](listing-not-found-when-cut-off.md). The two routes polled but dropped the result, and the
dashboard did not poll.

**Fix.** All of them use the one mechanism of [confirmation.md](../confirmation.md).

**Test.** `TestIsolatedServersConfirmNoAbsence` (client), `TestCommandsReportNoAbsenceAndDeleteNothingWithoutConfirmation` (commands),
`TestIsolatedServerDeniesNothingAndMarksItsLookups` (routes). They failed on 420af68. `TestMissingPathIsReportedOnlyInAConfirmedEpoch` (dashboard)
failed with its fix disabled.

**Script.** Passes: 0 interfaces report the file as absent. It also passes with `--control`.

**Cost.** A missing page of the dashboard takes a poll.
