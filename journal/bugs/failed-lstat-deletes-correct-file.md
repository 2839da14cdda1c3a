# A failed `lstat` made `get -r --delete` remove a correct file

**Found by** the second clients tester, a model, from the code.

**Cause.** On a file system that ignores case, an `lstat` of the archive's spelling decides whether a local name is the same file. Any error counted as "no".

**Fix.** Any error but absence ends the command before it deletes anything.

**Test,** seen to fail: `TestFailedLookupOfAnotherSpellingIsReported`, with a mock file system.

**Cost.** None.
