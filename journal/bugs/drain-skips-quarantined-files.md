# A draining server fetched at most 64 of its lost files

An audit and storage tester, a model, read it from the code.

**Cause.** Past 64 losses a server retracts shards and forgets their missing files. Repair assigns those shards again, except to a draining server.
Its quarantined copy, which may be the last, then waited for a scrub.

**Fix.** A draining server lists its quarantine every 30 s, and fetches each live file in it. It still skips the absent files of a retracted shard, of which it has nothing to contribute.

**Test**, seen to fail without the fix: `TestDrainingServerFetchesEveryQuarantinedFile`.

**Cost.** 256 directory listings in 30 s during a drain.
