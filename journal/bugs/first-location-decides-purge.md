# The fastest server decided "already purged"

**Found by** the second publish reviewer, a model, from the code.

**Cause.** `LocateContents` took the first of the merged locations. A server that named an old purged version hid a readable copy, or a later retired one, from `admin purge` and from a dry run.

**Fix.** Of all proven entries it takes a readable one, or else the one retired last. It [waits for two lists](paused-server-stalls-dry-run.md) as the search for duplicates does.

**Test,** seen to fail: `TestLocateContentsIgnoresTheOrderOfLocations`.

**Cost.** One more wait of 3 s if only one server answers.
