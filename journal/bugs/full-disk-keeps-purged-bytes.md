# A mirror with a full disk kept purged bytes

Found by the third operations tester, a model: `operations3/full-disk-keeps-purged-bytes`. Another program filled the volume. The mirror answered 410, and still stored the object 130 s after the purge.

**Cause.** The collector read only the local ledger, which cannot commit the purge's epoch.

**Fix.** While its disk is full, a server searches the newest confirmed manifest for purges every 30 s. It deletes an object only if that manifest extends the ledger's,
and has retired each of the object's versions: those that changed since, and those that the ledger's index lists. Its own receipts predate the purge, so no voter counts them.

**Tests.** `TestMirrorWithAFullDiskDeletesPurgedBytes` failed without the fix. `TestLaggingServerFindsOnlyThePurgesThatAreInEffect` covers duplicates, old versions and republication. The script passes.

**Cost.** Such a server polls the voters every 30 s, and reads the changed manifest pages from peers.

**Limit.** Format 1 records purges in the membership, so they still wait for space.
