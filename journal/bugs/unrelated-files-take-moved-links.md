# At the reserve, unpublished files took the links of a renamed directory

Found by the second storage reviewer, a model. No release had it. On a volume that was 96% full, a server kept 0 of 40 published files after the rename.

**Cause.** The [freed reserve](touched-tree-loses-links-at-reserve.md) went to the first unlinked files in path order.

**Fix.** It goes first to files with the size and time, or the path, of a withdrawn one. One more walk gives the rest to the others.

**Test**, seen to fail without the fix: `TestMovedFilesPrecedeUnrelatedOnesAtTheReserve`. The script passes with and without `--control`.

**Cost.** That walk, and the sizes and times of up to 2^20 withdrawn files in memory. A file with both a new path and a new time counts as a new one.
