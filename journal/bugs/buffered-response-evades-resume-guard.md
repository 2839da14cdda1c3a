# wget joins two versions through one running server

Found by the second clients reviewer, a model. Plain `wget` read half of a 60 kB file, which was replaced before the connection broke. It resumed, got 206 and exited 0 with parts of both. **Open.**

**Cause.** The [guard](tree-command-splices-two-versions.md) forgets a response once its writes have succeeded, which shows only that the kernel or a proxy has the bytes.

**Why it is open.** A server cannot tell that resume from a new read of the range. It could remember complete responses too. That was rejected by reading, not tried:
one `wget -r` would evict the unfinished responses from the table's 1,024 entries, a table for every file read in 10 minutes is unbounded, and each replacement would [refuse valid ranges](interrupted-rclone-blocks-new-version.md).
The manual's commands never resume, and `/epochs/N` has one version.

**Test.** `TestKnownIssueResumeOfABufferedResponseContinuesAnotherVersion`. The README and the manual now state this case.
