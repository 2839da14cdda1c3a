# A mirror answered from a lost epoch that it never stored (partly open)

**Found by** the fourth core tester, a model, on real processes. A mirror with a full disk had verified 20 epochs, which a recovery then lost. It answered 404 for a file that was saved since.

**Cause.** The mirror keeps a verified newer epoch until its ledger reaches that number. A voter at a lower epoch counted as confirming it.

**Fix,** by the publishing fixer, a model. A voter does not count if its epoch is no higher, and is dated over 1 s after the newer one. The mirror then answers 503.

**Test,** seen to fail: `TestRecoveredVotersConfirmNoLostNewerEpoch`. The script now shows 503 in place of 404, and so still fails. Its `--control` passes (one run each).

**Cost.** None known.

**Open.** The mirror keeps that epoch until it restarts, or the archive reaches its number: `TestKnownIssueLostNewerEpochOutlastsARecovery`. Dropping it by the headers' times was rejected by reading:
confirmations rely on the known epoch never decreasing, and a proposer's wrong clock would lower it without a recovery.
