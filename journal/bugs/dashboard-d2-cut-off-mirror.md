# A mirror that was cut off presented its view as the archive's

Found by the dashboard tester, a model, in a browser on 24 servers. It has no script.
Safe files had "no verified mirror", a replaced version was "current", and after the heal a repair of 2,960 files had "finished".

**Cause.** Only the overview had a notice, and only for the audit state. Nothing asked whether the epoch was confirmed. Every period with files at risk was an incident.

**Fix.** Every page and `/v1/status` use the confirmation that reads use. `Status.ListWarnings` gives the reasons, for the layout and for `status`.
Without a current epoch, pages attribute the health to the mirror and call no file at risk and no version current. A 503 was rejected: a mesh that has
lost its voters looks the same, and operators need the pages most then.

A server drops its open incident while most operators' attestations are overdue, and for one pass lifetime after. The confirmation was rejected as
that test, since the repairer would have to poll the voters.

**Tests.** `TestDashboardOfACutOffOrFullMirrorWarns` (real servers) and `TestStatusWarnsOfAnUnreliableView` failed before the fix.
`TestEveryPageWarnsOfAnUnreliableView`, `TestCutOffMirrorStatesNothingAboutTheArchive` and `TestIsolationIsNotRecordedAsAnIncident` fail with it disabled.
Another model saw each of the five fail with its part undone: the confirmation, its use in the status and in pages, and the test for isolation.

**Cost.** A page or status can wait 0.5 s for the voters and 0.5 s for an import, and makes an idle server poll. If most operators really fail, the
progress of that repair is not kept. A partition shows after the confirmation's age, about 2 s.
