# A mirror answered from a lost epoch that it never stored (partly open)

**Found by** the fourth core tester, a model, on real processes. A mirror with a full disk had verified 20 epochs, which a recovery then lost. It answered 404 for a file that was saved since.

**Cause.** The mirror keeps a verified newer epoch until its ledger reaches that number. A voter at a lower epoch counted as confirming it.

**Fix,** by the publishing fixer, a model. A voter does not count if its epoch is no higher, and is dated over 1 s after the newer one. The mirror then answers 503.

**Test,** seen to fail: `TestRecoveredVotersConfirmNoLostNewerEpoch`.

**Cost.** None known.

**The 503s,** by the saving fixer, a model. Confirmations rely on the known epoch never decreasing, so the mirror restarts its services instead. It does so once its own ledger has an earlier epoch that is dated after the lost one,
and so does a quorum of that epoch's voters that has not signed it. A wrong clock alone cannot cause that. `TestOnlyAQuorumEndsTheWaitForALostNewerEpoch` was seen to fail. With `--import` the script showed the bug, and now passes, as does its `--control` (one run each).

**Open** while the disk is full, as in the unchanged script, or if the lost epoch named other voters: `TestKnownIssueLostNewerEpochOutlastsARecovery`. A restart on the voters' word alone was tried: the full mirror then answered nothing.
