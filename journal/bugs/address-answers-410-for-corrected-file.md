# The stable address ended in 410 for a live path just after a correction

**Found by** the clients tester, a model: `clients4/address-answers-410-for-corrected-file`. Beside `publish --replace` and `retire --old-versions`, 69 of 339 redirected reads ended in 410.

**Cause.** The redirector's epoch may be 2 s old, so it named the old version. The mirror could not tell that the reader had asked for the live file.
A gateway that relays the bytes had the same gap: it resolved a path again only after one of the two errors that mean "retired".

**Fix.** The redirect of an unpinned path has `live=1`. If that version is retired and the path is live, the mirror answers 503. A gateway resolves the path again after either error.
Serving the new version in place of the 503 was rejected: a client that resumes at the redirected URL would join two versions.

**Tests.** `TestRedirectToARetiredVersionOfALivePathEndsIn503` and `TestGatewayServesThePathsNewVersionAfterItsReadFindsTheOldOneRetired` failed without the fix.

**Script.** It passes, and so does its control.

**Cost.** Those reads get 503 for up to 2 s. A saved copy of such a redirected URL gets 503, not 410, while its path is live. A mirror of an earlier release ignores the parameter.
