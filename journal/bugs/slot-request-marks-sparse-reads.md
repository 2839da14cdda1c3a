# A lying server marked the sparse reads of an archive with up to three voters

**Found by** a model, in the [review of the freshness changes](../review-of-the-freshness-changes.md). It was shown in virtual time, and not on real processes.

**Symptom.** One server without a vote asked each of 3 voters for the slot's certificate four times a second. 186 of 227 sparse reads at other servers were marked, and none was old.
Before instant requests [shared the failure of a slot](failed-renewals-overload-voters.md), 5 of 235 were.

**Cause.** No verifier accepts an expiry from up to three voters, so no correct server asks for one. A voter still started that slot's flight, which could only fail, and answered instant requests with its result.

**Fix.** With up to three voters, a request without a nonce is refused (`TestLyingSlotRequestToASoleSignerMarksNoSparseRead`). Then none of 248 reads was marked.
Not sharing the flight with instant requests gave the same count, but the failed flight would still count as a failed renewal of the voter.

**Cost.** None measured.
