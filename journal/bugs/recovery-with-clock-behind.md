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

## Without the first lost certificate

A mirror that has imported the lost history lacks that certificate. The consensus fixer, a model, considered:

| Option | Result |
|---|---|
| Find the first epoch in which the manifests differ | Not built. It proves nothing if the first lost epoch is empty |
| Refuse unless the sender shows a shared certificate | Not built. A restored snapshot could refuse the archive for good |
| Start each later vote's incarnation with a random ID of the restore | Chosen. The voter's own signature then shows that it made the other history before the restore |

That needs no time, so it also covers a proposer that [backdates](backdated-headers.md) the recovered epochs. Both cases of the test were seen to fail without it.
On real processes, with a sole voter and its `.reset` dated back, five saved files became 404 before the change and stayed after it (one run each).
A restored voter's incarnations have 96 random bits, not 128. The certified rules are unchanged.

By reading, a voter can now wrongly refuse one header of the archive: if it was restored, later lost its `anchor` directory or ran 420af68, returns from a machine snapshot taken in between, and forks,
and the sender lacks the shared certificate. It follows the first epoch that it has not signed.

## What stays open

`TestKnownIssueRecoveryWithAClockBehindIsUndone`: a lost history with other voters prevails. Set the clock before the recovery, or empty each absent server before it returns.

No fix can exist: the voter has the same files and messages as a former voter with a correct clock that was restored beside a [living archive](returning-mirror-rolls-back-recovery.md#what-stays-open).
That one is promised to return on first contact. The restore's ID does not separate them, since both signed the change of voters before their restore.
