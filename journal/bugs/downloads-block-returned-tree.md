# Downloads take the space of an absent tree's links

Found by the second storage reviewer, a model. A tree of 200 files was absent while downloads filled a data volume of 20 MB. After its return the server had 140 of them. **Open**, and a regression of 15e397e: ef5c8d4 had all 200.

**Cause.** Only links that were withdrawn [within the reserve](returned-tree-at-reserve.md) may use it again. These were withdrawn above it, and nothing evicts a download for a link or tree.

**Why it is open.** Without the bound, adoption [fills the volume](adoption-fills-volume.md) or [its inodes](adoption-exhausts-inodes.md), which is worse.
Crediting every withdrawal was rejected by reading, not tried: ordinary deletions would let new files into the reserve, and that credit has no bound on inodes.

**Test.** `TestKnownIssueDownloadsTakeTheSpaceOfAnAbsentTree`.
