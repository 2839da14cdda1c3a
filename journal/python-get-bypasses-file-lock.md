# Python: another process got the caller's lock during `get`

**Found by** the second publish reviewer, a model. A caller held `flock(LOCK_EX)` on the output. A reader got a shared lock at once, and read 0 of 100,000 bytes.

**Cause.** An [earlier fix](python-get-writes-empty-file-in-place.md) gave the name to another inode during the download.

**Fix.** A file with an exclusive `flock` is written under its own name, as before that fix.

**Rejected.** Locking the substitute too: a reader that waits for that lock has opened an inode that never gets the bytes.

**Open.** A kill leaves a prefix in a locked file. The lock needs the name to stay with its inode, and no portable call fills an inode atomically: `test_get_never_leaves_a_prefix_in_a_locked_file`.

**Test.** `test_get_preserves_an_exclusive_lock`.

**Cost.** The probe holds a shared lock between two system calls.
