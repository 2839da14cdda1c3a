# Concurrent `disk` and `adopt` commands could undo each other's edit of the configuration

**Found by** a model tester, from the code.

**Cause.** `EditDirectories` read, edited and replaced the file without a lock.

**Fix.** It locks the file's directory.

**Test.** `TestConcurrentEditsAllTakeEffect`.
