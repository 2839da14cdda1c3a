# No alert covered an unwritable anchor

Found by the third operations tester, a model, from reading the rules.

**Cause.** Only `doctor` and the log had the error.

**Fix.** The gauge `mirrormesh_anchor_write_failed` and the rule `MirrormeshAnchorUnwritable`.

**Test**, seen to fail without the fix: `TestMetricReportsAnUnwritableAnchor`. On a real server the gauge rose to 1 after `chmod 555 anchor`. The rule did not run in a Prometheus.

**Cost.** One series.
