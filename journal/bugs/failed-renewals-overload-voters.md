# Failed renewals overload the voters

**Found** by a model, in the run on 600 servers with 151 voters and 700 Sybils, at 43a29ee0. A model also traced and fixed it.

**Symptom.** After about 55 s, 233,000 answers were marked and saves failed. In the next run 83% were marked, and at half the read rate the shared machines were still 78% busy.
Three profiled voters spent 19 to 26% of their CPU time in the TLS handshakes of inbound links, and 12 to 14% on BLS shares.
At 314 bytes for a call with a share, the bytes of `freshness.sign/1` amount to at least 20 collections a second in each of three runs. The design has one.

| Cause | Fix | Test |
|---|---|---|
| A sparse read started an instant collection whenever the slot's certificate was unfinished or had failed: four a second at each collector. Servers without readers have such reads from their auditors | It shares the slot's flight, and its failure | `TestSlowVotersGetABoundedNumberOfCollections` |
| A request that arrived after its slot made that slot's collector collect the current one too, so each second of delay added collectors | It shares the flight that the receiver has for the current slot | The same |
| A voter computed the same share for each collector | It caches 64 | `TestCollectorsOfOneStatementGetOneComputedShare` |
| The Sybils exceeded their operator's 256 inbound links. An eviction was a plain close, so both ends marked a failure, `IsReachable` redialed, and that link evicted the next. Each renewal calls `IsReachable` for every voter, and a failing server renews in each slot | An evicted link gets a goodbye, as an idle one does | `TestLinkLimitOfAnOperatorMakesNoPeerUnreachable`: 64 of 64 evicted peers were unreachable, and now none |

The last cause is inferred from the code, from "closed for a newer link" in a voter's log, and from the lack of such handshakes in the profiles of two servers without a vote. No counter names the source of a handshake.

## Counts

The first test with 151 voters that renew and 150 mirrors with a sparse read every 7 s, in virtual time. Each request to a voter has a uniformly random delay.
The values are collections a second, for a slot and for an instant certificate, over 10 s of one run. Each collection is one signature of every voter.

| Phase | Before | Before, without the near collector of bed35047 | After |
|---|---|---|---|
| No delay | 1.0 + 2.0 | 1.0 + 2.0 | 1.0 + 0 |
| Up to 1.5 s | 7.0 + 28.9, and 398 of 1,510 reads marked | 7.0 + 29.0, and 378 | 2.0 + 0, and 314 |
| Up to 4 s; all reads are marked | 5.9 + 21.8 | 5.9 + 21.7 | 1.0 + 0 |
| From 5 s after the delay; no read is marked | 1.0 + 2.0 | 1.0 + 2.0 | 1.0 + 0 |

The delay does not depend on the load here, so this shows the amplification, and not that it sustains itself. The fix has not been measured on 600 servers.

## Wrong guesses

- That servers without a vote collect by themselves. They ask one relay, and never collect.
- That a recent commit caused it. bed35047 makes no difference above. By reading, 628db112 adds a header only during a store of over 0.5 s, and b9c4163e makes no peer call.
- That every late request should go on to the current collector. In an idle mesh, a request that crossed the end of a slot then took 480 ms instead of 320.

## Cost

An instant request fails for the rest of a slot whose certificate has failed at that voter, and its sender asks the next. An operator can have 32 more links, which carry no new calls of a correct peer.
No rule for signing or accepting a statement has changed.

## What remains

- A failing server without a vote asks another voter in each slot, so that no liar or partition holds it. That can take one handshake: by calculation up to 8 a second for each voter of this mesh.
- Clients whose clocks reject certificates still cause up to four collections a second at each collector that is asked, and slow voters raise the number of those collectors.
- None of these changes has run on 600 servers. [The review](../review-of-the-freshness-changes.md) found and fixed one regression among up to three voters.
