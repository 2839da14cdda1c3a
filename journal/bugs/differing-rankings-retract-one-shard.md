# Two servers with different rankings retracted one shard

A fixer, a model, [suspected it](displacement-retracts-every-holder.md) from the code. Another showed it with the real displacer on simulated servers:
after a change of capacity that moves the best-ranked holder to the last rank, a shard fell to 3 claims. It was not tried on real processes.

**Cause.** A server relies on 4 better-ranked holders. While one server had the new membership and another the old, each ranked the other above itself.

**Fix.** A server retracts only while its snapshot has its ledger's membership, and counts only the holders that have attested an epoch with that membership.

**Why 4 claims remain.** Of the servers that retract by the newest membership, take the best-ranked. Its 4 holders still claimed the shard when they had that membership,
so they had not retracted by an earlier one, and no longer can. They rank above it, so they do not retract by this one.
That treats the check and the retraction as one step, and likewise the reading of an attestation's inventory and epoch. No lock joins them. If a change of membership
falls between, the wait before the deletion still keeps the copies.

**Test.** `TestDisplacementsKeepTheThresholdWhileRankingsDiffer` fails without either condition. Its first version failed with the fix too:
it shared a model that ends a claim at the selection, which the storage does not. The older test keeps that stricter model.

**Cost.** After a change of membership, a displacement waits for one more attestation of each holder. Changes that come faster than attestations postpone it.
