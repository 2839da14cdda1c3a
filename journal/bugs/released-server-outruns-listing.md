# Beside a server of 420af68, a short loss of the quorum turned the cancellation off (partly open)

**Found by** the second saving reviewer, a model, on real processes. Two of five voters were paused for 12 s. A `publish` exited 0, and an abandoned change then undid it.

**Cause.** The old server's 404 [counted as an empty listing](released-server-hides-intent.md) after 3 s, while the others still waited for the voters.

**Fix,** by the last saving fixer, a model. The listing fails if another server is silent or answers 503. It is repeated, and then replaced by a cancellation.

**Test,** seen to fail: `TestServersWithoutTheRouteHideNoFailedListing`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** In a format 3 archive where no server has the route and one is silent, a command that lists waits up to 10 s, and certifies a cancellation.

**Open** for a registration, whose change is then sent without an intent: `TestKnownIssueServerWithoutTheRouteHidesAFailedRegistration`. Nothing can replace a registration, so the same rule would let one silent server stop every save of such an archive.
