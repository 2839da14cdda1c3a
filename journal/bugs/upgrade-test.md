# The upgrade test failed, and CI skipped it (J57)

**Cause.** `TestUpgradeOfServersAndFormatFailsNoReadOrSave` stops its recorders with SIGTERM. A write in progress then ends with the cancellation as its error, and the
test counted that as a failed save. The test was wrong. The released recorder behaves so too, so the recorder could not be changed instead.

**Replacement.** The test ignores a write only if it is unacknowledged, began at most 10 s before the stop, ended after it, and has the cancellation as its error.
The recorder keeps an earlier error in preference to that one, so a failed attempt still fails the test.

**Runs.** Both upgrade tests passed from 3b09a2e with format 1 and from 420af68 with format 2, once each, in 160 s on a loaded machine. CI runs all four.
In those runs the test of the format began at format 1 for both releases. The reviewing tester, a model, noticed that, and it begins at the release's own format.
