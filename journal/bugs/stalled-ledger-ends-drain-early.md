# `drain` relied on absent copies if the server's ledger lacked the commit of a stage

**Found by** a model tester: "safe to switch off", while a holder attested that it lacked 200 of 300 files. Evictions used the same comparison.

**Cause.** A commit raises an object's epoch. The stalled server compared the old epoch with a gap that began at the commit, and took the file for covered.

**Fix.** One test, `hasUnknownEpochs`, keeps drains, evictions and leases from counting a holder whose gap reaches epochs that this server has not attested.

**Test.** `TestHolderWithAGapInUnknownEpochsJustifiesNoDrain`.

**Cost.** A holder with an open gap counts for its shard only while this server has attested the same epoch.
