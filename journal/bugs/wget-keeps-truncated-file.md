# `wget -N` kept a truncated file

**Found by** the clients tester, a model: `clients4/wget-keeps-truncated-file`. After Ctrl-C, every later run of the manual's command exited 0 with 1.2 of 8 MiB.

**Cause.** The partial file has the time of the interrupt. A path that was never replaced answered 304 to any later date, and after a 304 wget compares no size.

**Fix.** wget gets 304 only for the exact date. Its 200 for such a path has `Last-Modified`, so it skips a copy of the right size, and otherwise downloads and dates the file.

**Rejected.** The same for every client. curl discards a 200 with an older date, and without a date `curl -z` would download an unchanged file in every run.

**Left.** A download that is interrupted in the very second of the file's own modification time has the exact date.

**Test.** `TestLaterDateDoesNotValidateACopyOfWget` failed without the fix.

**Cost.** For a complete copy with a later date, wget starts a response and closes its connection.

**Script.** It passes, and so does its control.
