# `publish` missed a rewrite through a memory mapping

**Found by** the publish tester, a model. `publish` exited 0 with the old bytes of a file that was rewritten during the upload.

**Cause.** A write to a mapped page that is already dirty changes no time, so [the detector](rewrite-with-same-size-and-time.md) did not read the file again.

**Fix.** After the last certificate the command reads every file once more, and exits 1 if its digest differs.
Rejected: flushing each file before its first read, so that the next write changes its time. That depends on the file system, and tmpfs flushes nothing.

**Test.** `TestFinalCheckDetectsARewriteThatChangesNoTime`, seen to fail with a check that trusts the times. The tester's script passes.

**Cost.** CPU seconds of an unchanged `publish` from the page cache, old and new alternately, on a loaded machine. They include the [wider key search](key-search-misses-mixed-files.md).
A source that exceeds the page cache is read from its disk once more, which was not measured.

| Source | Before | After |
|---|---|---|
| 256 MiB of random bytes | 0.34, 0.35, 0.37 | 0.44, 0.44, 0.46 |
| 20,000 small files | 3.93, 3.83, 4.33 | 4.23, 4.11, 3.96 |
