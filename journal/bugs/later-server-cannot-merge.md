# The saves of a server that a lost history had admitted could not be merged

**Found by** a model tester. That server never heard of the recovery. After `recover accept` it was `not_admitted`, and its old request had expired.

**Cause.** Peers refuse a key that the new generation has never had, and a plan needs the archive's manifest. The manual had no way on.

**Fix.** Only of the procedure: the server joins again under a new key with its present data directory, which keeps the abandoned ledger. The manual and the state's remedy say so.
It has since [learned of the recovery by itself](later-server-misses-recovery.md).

**Test.** A copy of the tester's script with those steps merged all 5 files.

**Cost.** A new admission.
