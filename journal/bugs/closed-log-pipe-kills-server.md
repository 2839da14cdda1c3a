# A closed log pipe ended the server

Found by the tester of field reports, a model (`field/closed-log-pipe-kills-server`).

**Symptom.** When the reader of standard error went away, the next log line ended the server by SIGPIPE, which systemd counts as a clean exit.

**Cause.** That is Go's default for descriptors 1 and 2.

**Fix.** `serve` and `gateway` handle the signal, so the write fails. The unit has `Restart=always`, which I did not run under systemd.
**Rejected.** Ignoring the signal, which the state hook would inherit.

**Test.** `TestTheServerOutlivesTheReaderOfItsLog`, seen failing with 420af68. **Cost.** Log lines are lost while nothing reads them.

The script passes with and without `--control` (one run each).
