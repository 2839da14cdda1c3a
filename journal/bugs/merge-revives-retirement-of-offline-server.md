# A merge published files that another server's lost history had retired

**Found by** a model tester, on real processes. The file went from 404 to 200 in three ways, and stayed at 404 without each trigger.

| The server with the retirement | Cause |
|---|---|
| Was offline | The merge ignored a server that did not answer, or whose address it lacked |
| Had an earlier generation, after two recoveries | Only a retirement with a higher number than the plan's last epoch counted |
| Was on the losing side of a fork | Only a retirement with a number that the archive had skipped counted |

**Fix.** A merge that saves files refuses for every reported retirement that its own histories lack, and while an active server gives no complete report.
A server also reports the marks of a merge that it has lost, and an epoch of its own that the archive has skipped. Servers may then [refuse each other](merges-refuse-each-other.md).

**Test.** `TestMergesOfTwoRecoveriesReviveNothingAndBothFinish`, `TestPlanFindsEachLostEpochOutsideItsHistories`.

**Cost.** Availability: a merge needs every active server to run this release, or `--ignore-later-histories`, and waits up to 15 s before it says so. A large mesh will often need that flag.
The refusal names a reported retirement before any silent server, so the operator knows that the flag skips only those.

[Further ways](merge-revives-retirement-of-another-branch.md) were fixed later.
