# A download made a restart an outage of a minute

**Found by** the tester of the client fixes, a model: `clients-review/restart-refuses-for-a-minute`. It was a regression of the [wait for downloads](sigterm-cuts-download.md).
With three operators, `publish` exited 5.

**Cause.** The port closed and the services stopped at the signal, and the process then waited for the download.

**Fix.** The wait comes first, with every service and the port running. Progress is judged for each request, and includes uploads.

**Test.** `TestShutdownWaitsForADownloadThatMakesProgress` requires an answer to a new request during the wait. It uses the new method, so the script is what showed the failure.
`TestSIGTERMLetsADownloadFinish` covers the call in a real server, and fails without it. The call in `gateway` has no test.

**Script.** It passes, and so does its control.
