# `drain` counted the receipt of a full server

Found by the third review's tester, a model: `third-review/drain-ignores-full-signer`. Among 4 operators, one of them full, `drain` called another safe to switch off,
and `publish` then had 2 of 3 receipts.

**Cause.** [The check of the receipts](drain-safe-but-saves-stop.md) counted a server that attests that it is full.

**Fix.** `CheckDrain` omits full servers, so `drain` waits and says that a save needs more operators that are not full.

**Tests.** `TestDrainCountsTheReceiptsWithoutThisServer` has a full signer, and fails without the fix.

**Script.** It passes: the drain does not succeed. In the control it does, and `publish` exits 0.

**Open.** Saves stop while such a drain runs, since the draining server decides by the membership alone whether saves can do without it. `status` does not show publishing
as blocked. `TestKnownIssueDrainBesideAFullServerStopsSaves` shows the former. Deciding by the audit snapshot was rejected without more testing: a server could then sign a receipt
just after its drain was called safe.

**Cost.** A drain waits for a full server that might still take small files.
