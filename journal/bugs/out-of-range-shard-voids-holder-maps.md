# One shard number past the policy voided every holder map

Found by the peers tester, a model (`peers/out-of-range-shard-voids-holder-maps`). One member claimed shard 16,384 and stayed verified. Every client
rejected every holder map, and a gateway answered 503 once its one known server was down.

**Cause.** An attestation may name shards up to 65,535. Audits pass such a shard, since it has no files, and the holder map copied it.

**Fix.** The tracker cuts the audited inventory to the policy's shards, which also protects released clients. The claim digest stays that of the signed inventory.
The other users of a claimed or repaired shard number were read: they test membership or check the bound.

Rejected: refusing the attestation, since verification knows no policy and releases would disagree; and a lenient `NewHolderIndex`, which
helps no released client. A map from a server that is not upgraded is still rejected whole.

**Test.** `TestAuditedInventoryOmitsShardsOutsideThePolicy`, seen to fail without the fix. Script: 503 before, 200 after, and 200 with `--control`.

**Cost.** One subset test of a shard set in each review of a verified server.
