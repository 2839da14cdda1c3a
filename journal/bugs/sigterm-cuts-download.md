# SIGTERM cut downloads after 3 s

**Found by** the operator tester, a model: `operator/sigterm-cuts-download`.

**Cause.** A shutdown gave requests 3 s, while the help promised to wait for them.

**Fix.** After the signal, the whole server keeps working until the requests that were in progress have ended or stalled for 10 s. It then stops as before.
Progress includes the bytes that the kernel has had acknowledged, since one write to a slow reader can take longer.
A limit of one minute for every server broke the promise for long downloads. Only `--stop-timeout` sets one now, and [a gateway](gateway-stop-has-no-bound.md) keeps it.
The first version closed the port at once: see [restart-refuses-for-a-minute](restart-refuses-for-a-minute.md).

**Test.** `TestShutdownWaitsForADownloadThatMakesProgress`, `TestShutdownWaitsForALongDownload` and `TestSlowReaderInOneLongWriteIsNotStalled` each failed without its part of the fix.

**Left.** The systemd unit passes `--stop-timeout 1m`, so there a longer download is still cut: `TestKnownIssueSystemdUnitCutsALongDownload`. systemd would kill the server after 90 s, and without that limit one slow stranger could block an upgrade or a reboot.
A long download that starts after the signal is cut too. The client sees a short body, and can resume.

**Cost.** A stop takes as long as its slowest download, during which the server is available. A second signal ends it at once.

**Script.** It passes, and so does its control.
