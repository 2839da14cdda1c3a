# A running server refused its new data directory

Found by the fourth operations tester, a model. After a disk was replaced under a running server, it refused the new directory for its own `bandwidth.json`.

**Cause.** The stopping services write by path, and [only an emptied directory](emptied-directory-refused.md) was marked again.

**Fix.** The server also marks a new directory, if each entry for which it would refuse it was written since the old directory was last seen.

**Test**, seen to fail without the fix: `TestReplacedDirectoryIsAcceptedOnlyWithFilesWrittenSinceTheLastCheck`. The script passes with and without `--control`.

**Cost.** Another program's directory is accepted if it replaces the old one under a running server, and all of its entries are seconds old.
