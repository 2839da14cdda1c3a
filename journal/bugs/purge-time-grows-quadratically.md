# Purging a large directory took time in the square of its files

**Found by** a model tester (`limits/purge-time-grows-quadratically`). One purge of 16,384 versions took 0.7 s of CPU time among 20,000 retired files, and 3.3 s among 120,000.

**Cause.** Each command listed and located every retired version of the directory, also those beyond its limit and those that earlier commands had purged.

**Fix.** It locates the versions in parts as it lists them, and stops once it is full. Only the last command locates the purged ones.

**Test,** seen to fail: `TestPurgeOfALargeDirectoryLocatesOnlyWhatItCovers`. The script passes, with 0.9 and 0.8 s.

**Cost.** A command that is full names only the kept files that it has reached, and the last one lists the directory twice. Each still lists the versions that earlier ones have purged, so that smaller term remains quadratic.
