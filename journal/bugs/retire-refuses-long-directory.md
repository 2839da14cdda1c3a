# `retire -r` refused a directory with a long path

**Found by** a model tester (`core/retire-refuses-long-directory`). For a path above about 2,550 bytes, it exited 1 with "rangeBytes=10418".

**Cause.** Its fence has the path four times, in two ranges, and a fence may have 10,232 bytes.

**Fix.** Ranges that do not fit together are certified as two fences. One range from the path to the end of its directory would also cover "path.txt", which the key may not be allowed.

**Test,** seen to fail: `TestRetirementFencesTheLongestDirectory`. The script passes.

**Cost.** One more epoch for such a path.
