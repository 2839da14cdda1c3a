# Open: a recovery with a clock that is behind is unprotected

**Found by** a fixer, a model, from the code. `TestKnownIssueRecoveryWithAClockBehindIsUndone` shows it.

**Cause.** A history counts as lost only if it ends before the voter's [reset time](longer-lost-history-rolls-back-recovery.md). With a clock that is behind, it seems to have continued after the recovery, and the voter follows it.

**Options,** from reading the code.

| Option | Result |
|---|---|
| Ignore the time | Every first start records a reset, so restored snapshots would no longer return to the archive |
| Use the mesh's time | A sole server has no other clock |
| Store the first epoch that the voter signs after a reset, and refuse a history with another header of that epoch | It needs no clock. The holder may lack that certificate, and the rule by which it leaves its history compares times too |

**Workaround.** Set the clock before the recovery, or empty each absent server before it returns.

A fix is left to try: the last option.
