# Adoption took every inode

Found by the fourth operations tester, a model. 5,000 adopted files took all 4,000 inodes of a volume, and saving stopped.

**Cause and fix** are those of [the bytes](adoption-fills-volume.md). Links leave twice the reserve of inodes, so that they alone do not make the server full.

**Test**, seen to fail without the fix: `TestAdoptionLeavesTheReserveOfBytesAndInodes`. The script passes with and without `--control`, with 398 free inodes.
