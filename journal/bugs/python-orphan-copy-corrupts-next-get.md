# Python: an orphaned copy corrupted a later download

**Found by** the serving reviewer, a model: `serving-review/python-orphan-copy-corrupts-next-get`. A terminated worker's `cat` extended the 1,000 bytes of a later, successful `fs.get` to 512 MiB.

**Cause.** b9b636e let a detached `cat` fill a locked file, and relied on the lock to exclude the next writer. A writer that shares the lock is not excluded.

**Fix.** That change is reverted: Python makes the copy itself.

**Test.** `test_no_write_follows_a_kill_during_the_copy` failed without the fix.

**Cost.** A kill during that copy [leaves a prefix](python-get-bypasses-file-lock.md) again.

**Script.** It passes, and so does its control.
