# A purge left the bytes in an abandoned history

**Found by** the operations tester, a model: `operations/purge-misses-abandoned-history`.

**Cause.** `ledger.abandoned-N` has hard links to the lost saves, and only the object store applied purges.

**Fix.** After each start and each admin change, the server deletes the linked files for which a purge is in effect. A file that is only retired keeps its link, as it keeps its object.

**Test.** `TestPurgeDeletesTheLinkOfAnAbandonedHistory` failed without the fix.

**Cost.** One lookup for each lost change, at each admin change.
