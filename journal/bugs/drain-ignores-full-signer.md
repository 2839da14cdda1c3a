# `drain` counted the receipt of a full server

Found by the third review's tester, a model: `third-review/drain-ignores-full-signer`. Among 4 operators, one of them full, `drain` called another safe to switch off,
and `publish` then had 2 of 3 receipts.

**Cause.** [The check of the receipts](drain-safe-but-saves-stop.md) counted a server that attests that it is full.

**Fix.** `CheckDrain` omits full servers, so `drain` waits and says that a save needs more operators that are not full.

**Tests.** `TestDrainCountsTheReceiptsWithoutThisServer` has a full signer, and fails without the fix.

**Script.** It passes: the drain does not succeed. In the control it does, and `publish` exits 0.

Saves during such a drain were [fixed later](drains-refuse-needed-receipts.md).

**Cost.** A drain waits for a full server that might still take small files.
