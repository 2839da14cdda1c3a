# One server of release 420af68 turned the cancellation off

**Found by** the saving reviewer, a model, on real processes. One answer of that server made a `publish` skip the cancellation of an abandoned change.

**Cause.** The first 403, 404 or 405 counted as an empty result.

**Fix,** by the saving fixer, a model. The client asks other servers, and takes the empty result only if none gives a real one within 3 s.

**Test,** seen to fail: `TestServersWithoutTheRouteHideNoIntent`. The script passes unchanged, with and without `--control` (one run each). It depends on the client's choice of server, and also passed in the fixer's one run before the fix.

**Cost.** In a format 3 archive where no server has the route, each request goes to several servers, and waits up to 3 s for a silent one. A listing gets at least 2 s, whatever the timeout.
