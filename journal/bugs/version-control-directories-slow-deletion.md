# Version-control directories made `publish --delete` quadratic

**Found by** a model tester (`limits/version-control-directories-slow-deletion`). 40,000 deletions beside 12,000 `.svn` directories took 21 to 30 s of CPU time instead of 2.

**Cause.** Each extra path, and each such directory, searched the list of all of them.

**Fix.** A set, in which a path looks up itself and its ancestors.

**Test,** seen to fail: `TestLookupOfAnOmittedFileDoesNotSearchAllVersionControlData`. The script passes.

**Cost.** One map entry for each such directory.
