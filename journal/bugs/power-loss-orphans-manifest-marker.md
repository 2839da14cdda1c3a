# A power loss while the ledger opened could make it unreadable

**Found by** `TestPowerLossAtEveryWriteKeepsAcknowledgedEpochs`, once [the second opening](read-error-at-ledger-open-panics.md) put a rotation of Pebble's manifest into its workload. Every restart has one.

**Cause.** Pebble creates the new manifest and its marker, and only then syncs the directory. A file system that keeps the marker alone leaves a ledger that does not open.

**Fix.** The ledger's file system syncs the directory before it creates a marker.

**Test.** That test, unchanged, failed 114 of 295 runs before the fix, and 0 of 80 after it. No real power loss was tried.

**Cost.** One directory sync for each rotation.
