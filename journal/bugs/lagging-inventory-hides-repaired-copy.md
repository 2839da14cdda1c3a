# A full server's repaired copy does not count

The second core tester, a model, read it from the code. `TestKnownIssueLaggingInventoryHidesARepairedCopy` shows it in the storage. It was not run on real processes. **Open.**

**Cause.** An inventory is a set of shards, one epoch and at most 256 missing IDs, of which 16 may be new files. A full server fetches no new files, so its epoch stops.
A shard that it then repairs counts only for the files up to that epoch.

**What is at stake.** The copy is stored. The count is too low and never too high, and the next-ranked server copies the shard too.

| Option, not built | Why |
|---|---|
| An epoch for each shard | Released servers reject an attestation with an unknown field |
| Retract the shards that hold the epoch back | Their older files lose an audited holder, perhaps their last. A full server cannot complete those shards to claim them again |
| Retract only those that 4 other operators hold completely | Their older files then show one holder too few, which is the same error for more files |
| List more new files | It moves the bound from 16 to at most 256, and takes the room for damage |

**No fix can exist** in this format. Let the server store an old file of shard A and a new file of shard B, and lack 257 files of A that were added between the two.
An inventory that covers both stored files names A, and an epoch at or after the new file. It then covers at least one absent file, which is a false claim.
So every true inventory omits a stored file. Released servers reject an attestation with more IDs or another field.
