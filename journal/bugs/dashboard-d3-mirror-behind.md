# A mirror with a full disk did not say that it was behind

Found by the dashboard tester, a model, in a browser on 24 servers. It has no script. It denied a file that it served, and others called it "Verified. No action is needed".

**Cause.** Pages read the stored ledger, and ignored a newer certified epoch. The remedy depended only on the audit state.

**Fix.** The warning of [a cut-off mirror](dashboard-d2-cut-off-mirror.md) names the missing epoch, and a miss is a 503 page with that warning.
Other mirrors show the server as [behind](left-behind-server-stays-verified.md), and a verified server with a full disk has a remedy.
Reading pages from peers, as `/files/` does, was rejected: a search would fetch the whole manifest.

**Tests.** The second half of `TestDashboardOfACutOffOrFullMirrorWarns` fills a real server's disk; the old code failed before it reached that half.
`TestEveryPageWarnsOfAnUnreliableView` and `TestFullMirrorHasARemedy` fail with the fix disabled.
Another model saw that second half fail with no missing epoch reported, and the other two without the warning and the remedy.

**Cost.** As for the cut-off mirror.
