# `get -r --delete` ignored a failed `rmdir`

**Found by** the third clients tester, a model. It exited 0 after `EIO`.

**Cause.** Every error of a directory was taken for a file that another program had added.

**Fix.** Only an absent or non-empty directory is ignored. Any other error is reported after the rest of the update.

**Test.** `TestFailedRemovalOfADirectoryIsReportedUnlessItHasANewFile`, seen to fail.

**Cost.** A mount point inside OUTPUT that the archive lacks now gives exit code 1.
