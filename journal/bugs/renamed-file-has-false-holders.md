# `holders PATH` named servers that had withdrawn a renamed file, and `audit` failed them

**Found by** a model tester: four holders for 31 of 42 files that three servers had. Another found that `claimed_operator_count` ignored gaps.

**Cause.** A gap names objects by the epoch of their earliest entry. A client passed the epoch of the path's entry, which is later after a rename.

**Fix.** A client cannot prove the object's epoch, so `Inventory.CoversEntry` counts a file only if no earlier gap may hide it. `holders` reports such a server as unknown, and `audit` draws no such sample.
`report` scans every entry, so it uses the earliest. Asking a server for the object's epoch was rejected: a liar could bring the wrong answer back, and `audit` would need one request for each entry.

**Tests.** `TestServerWithAGapIsNoHolderOfBytesThatItMayHaveWithdrawn`, `TestAuditedBytesOmitAWithdrawnFileThatHasALaterPath`. Both scripts pass.

**Cost.** While a server attests a gap, `holders` may call it unknown for later files of that shard. `/v1/holders` has the ledger, and stays exact.
