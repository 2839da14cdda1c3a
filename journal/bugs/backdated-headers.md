# A backdated header could reverse the order of two histories

**Found by** the third core tester, a model, from the code. Voters accept a header that is dated up to 2 minutes from their time, and the guards of a recovery order histories by those times.

The consensus fixer, a model, read each use. Only the first was reproduced, in a package test.

| Use | Effect of a faulty proposer |
|---|---|
| A recovery's guard, with the same voters | If the recovery follows the last lost epoch within minutes, its saves seem older than that epoch, and are undone. Fixed |
| The same, with other voters | The same. It is the open case of a [clock that is behind](recovery-with-clock-behind.md#what-stays-open) |
| A server within 2 minutes of its first start | It refuses a backdated epoch that is two or more ahead, until an honest proposer's next one |
| `checkSuperseded` | The holder of a lost history leaves it an epoch later. No ledger is dropped without more than f voters |
| `isOnOtherHistory` | A lagging voter does not count for a confirmation until it has caught up |

**Fix.** The [ID of a restore](recovery-with-clock-behind.md#without-the-first-lost-certificate) orders the voter's own votes.
Rejected: refusing a header that is dated before its parent. One clock that was far ahead would then stop saving until that time.

**Test,** seen to fail: the case `isBackdated` of `TestRecoveryWithAClockBehindKeepsItsSaves`.

**Cost.** A once restored voter that is behind an epoch which it has signed reads up to 32 certificates. Not timed.
