# After a start, the metric reported every file at risk

**Found by** a model, in a power loss of 600 servers: for 40 s, `mirrormesh_files_at_risk` showed up to 830,240 files, and none was lost.

**Cause.** A server that has just started has no verdicts, so it counts no holder. `status` and the history call the health unknown for that minute, and the metric did not.

**Fix.** The metric is 0 in that minute. `TestMetricShowsNoRiskWhileTheHealthIsUnknown`.

**Cost.** A real risk shows in the metric of a restarted server only after that minute. The packaged alert waits 30 minutes.
