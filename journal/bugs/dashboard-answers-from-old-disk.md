# The dashboard answered from an old disk

Found by the trust tester, a model (`trust/dashboard-answers-from-old-disk`).

**Symptom.** A server behind its anchor showed a saved file as absent and a retired one as live.

**Cause.** Each handler checked readiness by itself, and the dashboard and the uploads did not.

**Fix.** One check wraps every route. Readiness also includes the evidence and the audit snapshot, whose lag had failed the soak: an empty ledger knows no accused server, so the start skipped the evidence files,
and the snapshot followed the ledger by a tick. After catching up, the server reads those files again, asks 3 peers, and refreshes the snapshot.

**Tests.** `TestDamagedLedgerIsKeptUntilItIsReplacedAndNoRouteAnswersMeanwhile` and `TestEvidenceIsRestoredAfterAnEmptyLedgerHasCaughtUp` were seen failing without their fix.
`TestTheFirstAnswersOfARefilledServerHaveTheExclusionAndItsEvidence` failed 1 of 2 runs without it, and passed 5 of 5 with it. I did not run the soak.

**Cost.** A start across a change of the membership waits for 3 exchanges, at most 3 s.

The script passes with and without `--control` (one run each).
