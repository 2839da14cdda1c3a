# SIGTERM cut downloads after 3 s

**Found by** the operator tester, a model: `operator/sigterm-cuts-download`.

**Cause.** A shutdown gave requests 3 s, while the help promised to wait for them.

**Fix.** After the signal, the whole server keeps working until the requests that were in progress have ended or stalled for 10 s, for up to a minute. It then stops as before.
Waiting without a limit was rejected: one slow stranger could keep a server from restarting, and systemd kills it after 90 s anyway.
The first version closed the port at once: see [restart-refuses-for-a-minute](restart-refuses-for-a-minute.md).

**Test.** `TestShutdownWaitsForADownloadThatMakesProgress` failed before the fix.

**Left.** A download that needs more than that minute is cut, and so is a long one that starts within it. The client sees a short body, and can resume.

**Cost.** A stop under load takes up to a minute longer, during which the server is available.

**Script.** It passes, and so does its control.
