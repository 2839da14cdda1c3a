# A full server repaired nothing

Found by the storage tester, a model: `storage/full-server-never-refetches`. A file stayed at one copy, although three servers needed only the space that it had had.

**Cause.** `poll` emptied the queue whenever the server was full. That was one of six ways in which a lesser use held space that a repair needed.

**Fix.** Space has one order of priority (docs/design/repair.md, "Space"). A full server fetches the files that its inventory has covered, and a shard that would stay below
4 holders, if all of it fits. It takes no other new file, so the margin remains for those. Full servers are chosen as repairers last, and never for a fifth copy.

**Rejected.** Fetching every listed file: the inventory lists 16 new ones at a time, so the margin would fill with them.

**Tests**, seen to fail at 420af68: `TestFullServerFetchesOnlyTheFilesThatItHasLost` and `TestFullServersMakeOnlyTheCopiesUpToTheThreshold`.

**Script.** It passes, with and without `--control`.

**Cost.** After a restart every listed file counts as lost, so a full server may fetch up to 256 new ones into its margin.
