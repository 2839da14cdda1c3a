# A new modification time ended an adoption on a nearly full volume

Found by the reviewer of the read path's fixes, a model. No release had it. On a volume that was 96% full, `touch` or a move of the tree removed 40 of 40 links.

**Cause.** The walk removed each link, and the [bound on adoption](adoption-fills-volume.md) then refused the new one.

**Fix.** A walk may reuse the links and tree bytes that it has freed within the reserve. If it skipped files and still has such space, it walks once more, since a new path may precede the old one.

**Test**, seen to fail without the fix: `TestChangedTimesAndPathsKeepTheirLinksAtTheReserve`. The script passes with `--move`, with `--control` and with neither.

**Cost.** The volume is measured for each withdrawn file. Files that return only for a later walk have [further limits](returned-tree-at-reserve.md).
