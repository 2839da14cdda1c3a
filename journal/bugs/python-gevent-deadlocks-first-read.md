# Python: opening the file system deadlocked under gevent

**Found by** the clients tester, a model: `clients4/python-gevent-deadlocks-first-read`.

**Cause.** The bridge starts under the lock that the fork handlers take. gevent's `Popen` calls `os.fork`, which runs them.

**Fix.** The lock is reentrant. A forked process no longer calls `wait`, in which gevent would run the parent's greenlets.

**Test.** `test_bridge_starts_if_popen_runs_the_fork_handlers` failed without the fix. It imitates that `Popen`, and the script uses gevent.

**Cost.** None.

**Script.** It passes, and so does its control.
