# A restarted holder could attest a shard that it blocks as an own copy

A lead of the fourth operations tester, a model, from the code. It did not show in 15 restarts with up to 60,000 files, so only a unit test reproduces it. A waiting `drain` could have ended.

**Cause.** A server attested no block or cap before its first scan of the manifest, and no block after a read error in that scan.

**Fix.** Until that scan succeeds, a server with a block list flags every shard, and a capped one those above its budget.

**Test**, seen to fail without the fix: `TestRefusalsAreAttestedBeforeTheFirstScanSucceeds`.

**Cost.** If such a server attests first, it counts as no own copy until its next attestation, which can start a repair of a file with few holders.
