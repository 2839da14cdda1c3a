# SIGTERM cut downloads after 3 s

**Found by** the operator tester, a model: `operator/sigterm-cuts-download`.

**Cause.** A shutdown gave requests 3 s, while the help promised to wait for them.

**Fix.** It waits as long as some response sends bytes every 3 s, for up to a minute. Waiting without a limit was rejected: the port is closed meanwhile, so one slow
stranger could keep a server from restarting, and systemd kills it after 90 s anyway.

**Test.** `TestShutdownWaitsForADownloadThatMakesProgress` failed before the fix.

**Left.** A download that needs more than that minute is cut. The client sees a short body, and can resume.

**Cost.** A restart under load takes up to a minute longer.

**Script.** It passes, and so does its control.
