# `diff` of a misspelled directory printed nothing

**Found by** the second clients tester, a model, from the code.

**Cause.** A directory that never existed has no differences.

**Fix.** `diff` says on standard error that no epoch has it. The exit code stays 0: the answer is true, and 420af68 has a test of it.

**Test,** seen to fail: `TestDiffWarnsOnlyOfADirectoryThatNeverExisted`.

**Cost.** Two more queries for a `diff` with a directory.
