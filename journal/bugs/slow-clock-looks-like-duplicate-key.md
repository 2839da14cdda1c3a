# A server with a slow clock reported a duplicate of its own key

Found by the core tester, a model (`core/slow-clock-looks-like-duplicate-key`).

**Symptom.** A server restarted while it was cut off, with its clock 5 hours behind. After the partition it reported "two running processes sign with its key" for 2 minutes. Other servers did not.

**Cause.** Its first attestation had a low sequence and an early time. The previous incarnation therefore seemed to have started later, and to overlap it.

**Fix.** When its mesh time steps by more than 10 s, a server forgets the incarnations of its own key. A live duplicate is found again from later attestations.
**Rejected.** Restarting any server's span after a gap in its times, which the signer chooses.

**Test.** `TestRestartWithSlowClockIsNoDuplicate`, seen failing without the fix. **Cost.** None.
