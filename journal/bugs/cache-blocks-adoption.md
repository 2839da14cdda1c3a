# The cache took the inodes that adoption needed

Found by the reviewer of the read path's fixes, a model. No release had it. Beside 446 cached files, a server linked none of 20 new files.

**Cause.** The cache and adoption stopped at the same number of free inodes, and the cache did not yield.

**Fix.** A link or tree that finds no spare inodes empties the cache first.

**Test**, seen to fail without the fix: `TestCacheYieldsItsInodesToAdoption`. The script passes with and without `--control`.

**Cost.** While adopted files lack inodes, each walk empties the cache.

**Unexplained.** On 79c68a1 the script linked no file in 1 of 6 runs, at a load average above 100, although the cache was empty.
