# A full server that lost its state omitted some shards

**Found by** the storage tester, a model: `storage-review3/state-loss-uncounts-full-server`. After the loss of `holdings.state`, it counted for 575 and 586 of its 600 files. The count is never too high.

**Cause.** `recoverClaims` claimed only the shards that were complete in the newest epoch, and a full server fetches no new file.

**Fix.** A first scan finds the epoch through which the complete shards have the most files. The inventory stays at that epoch while the shards are claimed, and then advances as usual.
A shard with an older missing file is claimed with that file listed, up to 88 IDs in all, so one old loss hides no later file.

**Tests**, seen to fail without the fix: `TestFullServerRecoversAShardThatGainedAFile`, which was the known issue's test, and `TestRecoveredInventoryCoversExactlyTheStoredFiles`. The tester's script was not kept.

**Cost.** The recovery scans each stored shard twice. The server may again be one whose [inventory lags](lagging-inventory-hides-repaired-copy.md), as before the loss.

## A restart ended the recovery

An audit and storage tester, a model, read it from the code. The recovery ran only if the state had no space counters, and those were saved while it still waited for the ledger.
They are now saved only after it. `TestRestartResumesTheRecoveryOfClaims` failed without the fix.
