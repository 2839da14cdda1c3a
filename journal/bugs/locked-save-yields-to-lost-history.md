# A voter that had only locked a recovery's first save followed the lost history

**Found by** a fixer, a model, from the code.

**Cause.** The [guard of a recovery](longer-lost-history-rolls-back-recovery.md) looked for changed files only in the ledger. The proposer can report a save while the other signers hold only its lock.
A returning mirror could then give them the lost epochs, which descend from their backup.

**Fix,** by the ledger fixer, a model. The locked header counts as the newest one, and the fetch of a single epoch applies the guard too. Every signer of a save has its lock, so a quorum refuses the lost history.
A voter that did not sign may follow it, and then leaves it as any other holder does.

**Test,** seen to fail: `TestVoterWithALockedSaveRefusesTheLostHistory`. Not shown on real processes, where the window is one message.

**The voting protocol.** A certificate that a returning voter sent there bypassed the guard. The consensus fixer, a model, applied it there too, and saw `TestVoterIgnoresTheDecisionOfASupersededHeader` fail without that.
The guard does not apply to a returning voter's lock of a later round: two groups of voters that refuse each other's lock would never certify that epoch.
That needs a voter that stopped within the first lost epoch, and returns while the signers of the first save lack its certificate.
The publishing fixer, a model, reproduced it from written voting states, but not on real processes: `TestKnownIssueReturningVotersLockUndoesARecoveredSave`.

**Attempt failed,** by the saving fixer, a model. A voter treated a superseded header as an invalid proposal, and so adopted no lock on it. In that test, with the guard simulated on the two signers, no epoch was certified within a simulated hour (5 of 5 runs).
The same held with a fourth voter that had no lock (5 of 5). So a lock that was never a save would stop saving with every voter online.

**Cost.** One hash of a header for each fetched or decided epoch. Not timed.
