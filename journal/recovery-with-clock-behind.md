# A recovery with a clock that was behind was unprotected (partly open)

**Found by** a fixer, a model, from the code. The ledger fixer, a model, reproduced it on real processes by dating the `.reset` files back: three saved files became 404, and a retired one 200. No clock was changed.

**Cause.** A history counts as lost only if it ends before the voter's [reset time](longer-lost-history-rolls-back-recovery.md). With a clock that is behind, it seems to have continued after the recovery, and the voter follows it.

**Options.** Only the last was built.

| Option | Result |
|---|---|
| Ignore the time | Every first start records a reset, so restored snapshots would no longer return to the archive |
| Use the mesh's time | A sole server has no other clock |
| Store the restored epoch, and refuse a history that continued it with another header | Chosen. A later snapshot diverges at a later epoch |

**Fix.** `checkRestoredEpoch`. It applies only to a history whose last epoch this server has signed, so a voter that missed a further recovery still follows the others.
The first version asked only the sender for the certificate, and lost the saves in 1 of 2 runs, probably through a restored mirror that had imported the lost history without it.
Asking six more peers, and remembering a refusal, kept them in 8 of 8.

**Test,** seen to fail: `TestRecoveryWithAClockBehindKeepsItsSaves`.

**Cost.** One small file. A once restored voter that is behind an epoch which it has signed makes up to 7 more calls, for at most 2 s. A restored mirror whose clock is behind can still follow the lost history, and may then need emptying.

## What stays open

`TestKnownIssueRecoveryWithAClockBehindIsUndone`: no peer that is asked has the first lost certificate. A lost history with other voters also prevails, since it looks like a [living archive](returning-mirror-rolls-back-recovery.md#what-stays-open).
Set the clock before the recovery, or empty each absent server before it returns.

A fix is left to try for the first case: find the first epoch in which the two manifests differ. That bounds the divergence only from above.
