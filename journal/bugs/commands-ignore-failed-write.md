# Commands exited 0 after a failed write to standard output

**Found by** the third clients tester, a model. `versions` and `keygen` lost a line after one `EIO`.

**Cause.** `printLine` discards its error, and a tabwriter reports only that of its last flush.

**Fix.** The command line's writer records its first error, which turns success into exit code 1.

**Test.** `TestOneFailedWriteOfTheOutputFailsTheCommand`, seen to fail.

**Cost.** None measured.
