# A voter that denies its commit causes a false 404 (open)

**Found by** the model that listed the admitted limits (J12). `TestKnownIssueVoterDeniesItsCommit` shows it.

**Cause.** A confirmation (since replaced by [freshness certificates](../freshness-certificates.md)) needs f + 1 voters that deny a later commit. The certificate's only signer among them may be the liar.

**Attempt.** The consensus fixer, a model, required 2f + 1 denials, which always include an honest signer. Leases were not changed. One run each:

| Case | f + 1 | 2f + 1 |
|---|---|---|
| The liar of the test | Confirms the old epoch | Does not |
| An absent path with 2 of 4 voters killed, on real processes | 404 | 503 |
| A confirmation beside 2 silent voters of 4, in virtual time | Within 0.5 s | Refused after 6.2 s |
| Peer calls for 2,000 misses, in virtual time | At most 289 | 715 |

The second row ends reads that depend on a miss, such as those of a sparse Zarr store, whenever the quorum is lost. The attempt was not kept.
Waiting longer for silent voters before accepting f + 1 would only raise the delay that the liar needs.

No fix keeps both properties: of four voters, A hears a denial from B and nothing from C and D. Either C and D are offline and B is honest, or they are delayed and have certified an epoch with B.
A sees the same in both, so it answers 404 in both or 503 in both.

**A fix is left:** 503 in both, which is the attempt above. The read fixer, a model, judged it again by reading, and did not build it. It must cover leases too, which would then need two thirds of the voters within 190 ms.
Servers that are farther from them would poll for every miss, although a run of misses is promised not to. If it also covered live files, no side of a partition without a quorum could confirm, and [every new client would wait](partition-multiplies-requests.md#clients-that-start-in-a-partition).
Marking a 404 that has only f + 1 denials would mark nearly every 404 of a large mesh, whose polls ask about that many voters, and plain clients ignore the mark.
