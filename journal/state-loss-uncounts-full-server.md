# A full server that lost its state omits some shards

**Found by** the storage tester, a model: `storage-review3/state-loss-uncounts-full-server`. After the loss of `holdings.state`, it counted for 575 and 586 of its 600 files. The count is never too high.

**Cause.** `recoverClaims` claims only the shards that are complete in the newest epoch, and a full server fetches no new file.

**Open:** `TestKnownIssueStateLossUnclaimsAFullServersShard`. A fix is left to try: keep the inventory unconfirmed until the recovery ends, and start its epoch before the oldest missing file.
One old lost file must not then hide all later ones.
