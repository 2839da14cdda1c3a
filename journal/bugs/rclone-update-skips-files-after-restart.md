# rclone over HTTP skips a file after a failed `HEAD` (open)

**Found by** the third clients tester, a model. The server restarted during the manual's `rclone copy --http-url`, which exited 0 with one file outdated and one missing.

**Cause.** rclone's HTTP backend sends a `HEAD` for each listed name, and omits the name if that fails.

**Fix of the manual.** Its commands, and the dashboard's advice, use the S3 backend, whose listing needs no `HEAD`. The HTTP form keeps its tests, since earlier manuals recommend it.

**Tests.** `TestManualsRcloneCommandSkipsNoFileAfterAFailedHead`, and the same case for the former command, `TestKnownIssueRcloneOverHTTPSkipsAFileAfterAFailedHead`. Both ran with rclone 1.60.1.

**Cost.** Over S3, that release fails on a name with U+201B, and while `AWS_CA_BUNDLE` is set.

No fix can exist in a server: it is down when rclone discards the name, and the listing that it sent was complete.
