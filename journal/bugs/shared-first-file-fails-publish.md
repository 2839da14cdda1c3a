# Two large publishes with the same first file failed each other

**Found by** a model tester (`tester-core/shared-first-file-fails-publish`). Two sources had one unchanged README and their own subdirectories. One publish exited 1, since the other had taken over its stage.

**Cause.** A stage was found and named by the first paths of the source, changed or not. Two updates of one directory that exclude each other's paths shared one too.

**Fix.** A stage is found by the first paths that the plan saves. A new name has a digest of [all paths of the source](saved-subdirectory-orphans-stage.md), or of an update's exclusions.

**Test,** seen to fail: `TestCommandsThatChangeDifferentPathsHaveTheirOwnStages`. The script passes.

**Cost.** A repeated command that shares few of its first paths with its stage, or also has other exclusions, leaves the stage until it is discarded or expires.
