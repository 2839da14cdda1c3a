# A full server's repaired copy does not count

The second core tester, a model, read it from the code. `TestKnownIssueLaggingInventoryHidesARepairedCopy` shows it in the storage. It was not run on real processes. **Open.**

**Cause.** An inventory is a set of shards, one epoch and at most 256 missing IDs, of which 16 may be new files. A full server fetches no new files, so its epoch stops.
A shard that it then repairs counts only for the files up to that epoch.

**What is at stake.** The copy is stored. The count is too low and never too high, and the next-ranked server copies the shard too.

| Option, not built | Why |
|---|---|
| An epoch for each shard | Released servers reject an attestation with an unknown field |
| Retract the shards that hold the epoch back | Their older files lose an audited holder, perhaps their last. A full server cannot complete those shards to claim them again |

**A fix is left to try:** retract only those shards that 4 other operators hold completely, as a displacement does. One shard without such holders would still hold the epoch back,
so a complete fix needs a new attestation format.
