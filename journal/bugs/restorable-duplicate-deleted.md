# Mirrors deleted a restorable version that had a retired duplicate

**Found by** the operator tester, a model: `operator/restorable-duplicate-deleted`. Every mirror deleted bytes that `versions` called restorable.

**Cause.** The collector examined only the one path in the object's record, and had its own rule, which differed from the client's.

**Fix.** `manifest.MarkRestorable` is the one rule. The ledger keeps an index in memory from objects to the paths with a restorable version, built by one scan of the manifest.
A retired version never becomes restorable later, so the index is rebuilt only for an object that was retired after the scan. Each hit is checked against the
current manifest. A stored index was rejected, since it would need a migration, and a released server would not maintain it.

**Test.** `TestFormat1VersionIsKeptExactlyWhileSomePathCanRestoreIt` failed before the fix.

**Cost.** At most one scan of the manifest for each start and each retention period, and only when an object has expired. Not measured.

**Script.** It passes, and so does its control.
