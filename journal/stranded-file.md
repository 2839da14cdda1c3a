# A saved file on servers that nobody asks

**Problem.** In the [soak](promise-check.md), a publish began 1 s after all 272 servers restarted from a power loss, and was
acknowledged 10 s later. One read succeeded, and all later ones failed for 100 s.

**Reproduction.** `TestSaveDuringARestartReachesTheRankedHolders` kills 20 server processes, starts the 6 that rank last for a
file, begins the publish, and then starts the other 14. On 0422538 the save was acknowledged with no copy on any of the 14, and a
read failed through 16 of the 20 servers: all but the 4 signers. That also explains the one read that succeeded.

The inferred cause was right, and had a second half. An upload needs no quorum, so it finished on the few servers that were up.
The submission then waited for a quorum, and by then the ranked holders were up and empty.

| Other suspect | Finding |
|---|---|
| A substitute deletes the bytes when the pin expires | No. `isDisposable` keeps an object that the ledger knows as live |
| A substitute releases the shard | No. It deletes a file only when full, after checking 7 other holders of that file |
| The ranked holders are down for good | A second defect. With the 14 best of 43 operators killed, repair extended its list, but the mirror list of a read did not. Reads failed after the audits had found all 14 (`TestSaveSucceedsWithAQuorumAndTooFewRankedHolders`) |
| A restarted server lacks the others' URLs | Yes, for a few seconds: it answers 503, "no mirror is known", and its directory is short |

## Options

| Option | Result |
|---|---|
| Never leave the 14 best-ranked | Not built. With a third of the operators down, about 11 of 16,384 shards have fewer than 4 of those up (binomial), so a bulk publish could never finish |
| Go lower at once, to servers that the directory reports as verified | Built, and **failed** both restart cases: the 6 early servers audited and verified each other within 2 s |
| The same, only while more than two thirds of the operators are verified | Kept. It is the list that repair uses, and costs a publish no delay during a long outage |
| Any other server after 5 s of retries with a new directory | Kept. Audits need up to 90 s to find a failed server, and a publish has 45 s. Alone it does not cover an outage longer than the delay |
| After the certificate, offer such files to the ranked holders again, for up to 5 s | Kept. A certificate shows that a quorum is up. The test's long outage passes only through this step |

Upload, the mirror list and repair now call one function, `placement.Table.FindWindow`.

**Cost.** A publish takes about 12 s longer (7.75 s and 3.75 s of backoff) if an object's ranked holders have just failed so that fewer
than 4 remain. That is rare in a large mesh, and common for 90 s after two failures in a mesh of four operators:
`go test ./test/mesh -run TestSaveUsesAnOperatorsOther -accelerate 1` took 5.1 s before and 16.4 s after (one run each, shared machine).

**Left.** If all 14 are down from the upload until after the save, the file is on substitutes that the window reaches only once the audits have found
the failures. If the 14 return before repair has copied it, the window shrinks again. Both cases rely on the last resort of readers and repairers,
which asks every verified server. So does a publisher that dies between the certificate and the second offer.
