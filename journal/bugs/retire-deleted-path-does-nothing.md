# `retire` of a deleted path printed "Retired" without effect

**Found** by the clients tester, a model. A path had a retired version and a later, deleted one. The command exited 0, and the
last version stayed readable by epoch.

**Cause.** Without a flag, the earlier retired version counted as selected, so an empty plan meant success.

**Fix.** Only the latest version of a path is selected; see [retire-leaves-path-live.md](retire-leaves-path-live.md).

**Test.** `TestRetireOfADeletedPathIgnoresAnEarlierRetirement`, seen to fail without the fix.
`clients/retire-deleted-path-does-nothing` passes, unchanged, with and without `--control` (one run each).

**Cost.** Such a command exits 3, and names the flags that select old versions.
