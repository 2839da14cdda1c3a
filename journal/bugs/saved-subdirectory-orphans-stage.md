# A repeated publish abandoned its stage if its first files had been saved separately

**Found by** a model tester, in the fix of [another bug](shared-first-file-fails-publish.md). No release had it.
A large `publish` was interrupted, its first subdirectory of 5,000 files was published alone, and the command was repeated. It exited 0, but used a new stage and left the first one for 30 days.

**Cause.** The name of a stage had a digest of the first paths that the plan saves, and other commands change those. The search for a stage with these paths reads only its first 4,096 operations.

**Fix.** The digest covers all paths of the source, so it is the same for every repetition, and differs between sources that only begin alike.

**Test,** seen to fail: `TestPublishResumesItsStageAfterItsFirstFilesWereSavedSeparately`. The tester's script passes.

**Cost.** One SHA-256 over the paths. The stage is still abandoned if the source's paths have changed as well, or if an earlier release named it.
