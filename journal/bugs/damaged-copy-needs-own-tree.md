# A file was lost although each block and one tree were intact

**Found by** the storage tester, a model: `storage/damaged-copy-needs-own-tree`.

**Cause.** A quarantined copy is verified against its own tree, which damaged bytes cannot rebuild. Without it the holder neither used nor served its intact groups.

**Fix.** After a failed repair, a holder whose tree is not intact asks the other holders for the proof of each 8 MiB span (`repair.proof/1`), verifies it against the ID,
and stores the tree. The next attempt uses it. Taking proofs from the public route was rejected: that route refuses a span whose first group is damaged, and readers rely on that.

**Tests.** `TestDamagedCopiesAreRepairedWithOneIntactTree` on real servers, which timed out without the method. `TestRecoverTreeStoresOnlyVerifiedProofs` covers false proofs.

**Left.** One holder must have all nodes of a span. Trees that are each damaged within the same 8 MiB are not combined.

**Cost.** A new peer method. A released server does not answer it, and nothing else changes for it.

**Script.** It passes, and so does its control.
