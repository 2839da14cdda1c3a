# A full server cycled among refused leases

An audit and storage tester, a model, read it from the code. The server never made space for a repair, although it could have had a lease on another shard.

**Cause.** It selected shards in ascending order, and forgot a refusal after 30 s. Each attempt waits about that long for attestations.

**Fix.** Among the shards that need leases, it selects those without a refusal first, and then the oldest refusals. The rules for a retraction are unchanged.

**Test**, seen to fail without the fix: `TestRefusedLeasesDoNotHideAGrantableOne`.

**Cost.** One timestamp for each refused shard.
