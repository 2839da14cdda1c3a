# Python: another process got the caller's lock during `get`

**Found by** the second publish reviewer, a model. A caller held `flock(LOCK_EX)` on the output. A reader got a shared lock at once, and read 0 of 100,000 bytes.

**Cause.** An [earlier fix](python-get-writes-empty-file-in-place.md) gave the name to another inode during the download.

**Fix.** A file with an exclusive `flock` is written under its own name, from a complete download.

**Rejected.** Locking the substitute too: a reader that waits for that lock has opened an inode that never gets the bytes.

**Open.** A kill during that local copy leaves a prefix in a locked file: `test_get_never_leaves_a_prefix_in_a_locked_file`.

**Tests.** `test_get_preserves_an_exclusive_lock` and `test_download_shows_no_prefix_in_a_locked_file`.

**Cost.** The probe holds a shared lock between two system calls. A locked file needs twice its space.

**No fix can exist:** the lock needs the name to stay with its inode, no portable call fills an inode atomically, and SIGKILL can end any process between two pages of a write.

A second process that finishes the copy [was tried and reverted](python-orphan-copy-corrupts-next-get.md).

**Since changed.** Python now refuses a file with an exclusive `flock`, so no prefix can remain in one.
