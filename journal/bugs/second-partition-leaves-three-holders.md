# A second partition left files at 2 or 3 holders

Found by the tester of admitted limits, a model: `admitted/second-partition-leaves-three-holders`. On disks 80% full, the first partition's copies kept their space, and about 140 files stayed below 4 copies.

The causes, the fix, its tests and its cost are in [repair-stalls-on-full-disks.md](repair-stalls-on-full-disks.md).

**Script.** It passed 4 of 4 runs, with 0 files below 4 copies in both partitions. The control passes.
