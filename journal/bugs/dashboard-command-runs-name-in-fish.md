# A dashboard command ran part of a file's name in fish

**Found by** the clients tester, a model, as a lead from the code. With the name `a\'(echo b)\'`, fish ran `echo`.

**Cause.** In fish, a backslash escapes a quotation mark even inside quotation marks.

**Fix.** Backslashes are written outside them, where POSIX shells and fish agree.

**Test.** `TestAPastedPathIsOneWordOfFish` failed without the fix.

**Cost.** None.
