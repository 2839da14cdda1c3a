# A full volume kept the links of a removed directory

Found by the fourth operations tester, a model. Without free inodes, all 3,000 links remained after the directory was removed from the configuration.

**Cause.** A walk wrote two files before it removed a link. With an empty list it ran once, even if it failed.

**Fix.** If those writes fail, it removes the links first. It is repeated until it succeeds, reads check links until then, and `doctor` shows its error.

**Test**, seen to fail without the fix: `TestRemovedDirectoryLosesItsLinksOnAFullVolume`. The script passes with and without `--control`. **Cost.** None.
