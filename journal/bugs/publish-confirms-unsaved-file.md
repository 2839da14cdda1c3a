# `publish` and `retire` exited 0 without effect at a cut-off server

Found by the history tester, a model (`history/publish-confirms-unsaved-file`). With nothing to change in the old epoch, both reported success, and
`publish` wrote a valid certificate.

**Cause.** A plan with no change reaches no voter. It rested on `Client.Refresh`, which a cut-off server answered from its old epoch.

**Fix.** `Refresh` fails with `ErrUnconfirmed` unless the voters confirm the epoch. The admins' commands and `ChangeMembership` call it first.
[confirmation.md](../confirmation.md) has the argument.

**Test.** `TestIsolatedServersConfirmNoAbsence` (client) and, for `admin purge`, `TestCommandsReportNoAbsenceAndDeleteNothingWithoutConfirmation`.
They failed on 420af68.

**Script.** Passes: 0 of 3 commands exit 0. It also passes with `--control`.

**Cost.** These commands exit 5 where at most a third of the voters are reachable. See [confirmation.md](../confirmation.md) for the times.
