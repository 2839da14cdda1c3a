# Python: one interrupt made every later fork deadlock

**Found by** the connectors tester, a model: `connectors/python-interrupt-deadlocks-fork`.

**Cause.** Every request called `Popen.poll`. An interrupt inside it left CPython's `_waitpid_lock` held, and the fork handler's `wait` blocked on it.

**Fix.** No request polls. A bridge counts as dead when it refuses or closes a connection before its answer begins, and the request is then sent once to a new one. A forked
process only closes descriptors. The wait at exit has a timeout. A watcher thread was rejected, since Python warns about a fork in a process with threads.

**Test.** `test_fork_and_replacement_need_no_lock_of_popen` failed before the fix. The script passes with 41,000 interrupts, and its control passes.
