# A full server never claimed files again that had returned

Found by the fourth operations tester, a model. An adopted tree was absent for 15 s, and about half of its 150 files never counted again.

**Cause.** Past 64 losses a server retracts shards. A full one is assigned only the shards that it claims, and claimed only assigned ones.

**Fix.** The server records that a retraction was for losses, in a bit of `holdings.state` that earlier releases ignore. It scans such a shard after a write to it, a walk, a scrub and a start, and claims it once it lacks nothing through the inventory's epoch.
An eviction or a displacement clears the record first, so neither deletes from a claimed shard.

**Test**, seen to fail without the fix: `TestUnassignedShardIsClaimedAgainOnceItsLostFilesReturn`. The script passes with and without `--control`.

**Cost.** Those scans. Shards that also lack [many later files](full-server-omits-grown-shards.md) stay unclaimed until they are at risk.

In 1 of 5 later runs, `status` counted all 150 files within 6 s of their return and then 18, which ended the script as a failure. Six runs that sampled for 60 s showed no such fall, and it was not reproduced since.
The likely cause, which is not proven, is that the script's two last `status` calls reached different servers, the second of which still had the earlier attestation. In three more runs, sampled every 0.4 s:

- 18 was the count of two runs *before* the return. That many files of 50 kB fit the quota of 1 MB.
- Successive calls alternated between an old and a new count for about a second after a change, as in 150, 0, 150, 0. `status` shows the report of any one server.
- All 150 files counted again 7, 8 and 49 s after the return, and the script passed.
