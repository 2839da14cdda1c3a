# Reads on a server that lags

**Problem.** During a bulk publish, 4 and 10 plain reads in [two runs](promise-check.md) got 503 for a file that had been saved seconds before. The
server knew of the epoch and was still importing it.

**Reproduction.** `TestLaggingServerAnswersFromTheNewestEpoch` fills the disk of a server that does not vote, so that its ledger stays behind.
On 0422538 every read of a new file by path, BLAKE3 and SHA-256 got 503, and so did an absent path. It also showed a defect that no run had reported: the
server answered 200 for a file that the epoch it knew of had retired.

| Option | Result |
|---|---|
| Wait for the import | Not built. An import has no time bound, and one on a full disk never ends |
| Run the client library inside the server | Not built. It brings a second checkpoint, page cache and connection pool, and its queries make three other servers refresh |
| Walk the newer root with `manifest.Tree`, over a page source that falls back to `catchup.pages/1` | Chosen. The walk is the proof, and is the code that the client runs. Unchanged pages are local, and released servers serve the rest |

A hash needs a hint, since the manifest is ordered by path: `catchup.locate/1`. A released server refuses it, and the request then waits for the import.
Nothing proves that a hash is absent, so that request waits too. Believing three peers would have let them cause a 404 for a saved file.

**When to start.** I first meant to consult the newer root only if it had retired something. A page's summary counts only live entries, so the root cannot show that.
Every live file is therefore checked, but only once a fetch has taken 0.5 s or a poll has found the certificate. Servers that do not vote import all the time under steady publishing,
and a read would otherwise wait for pages that the import delivers as soon.

**A conflict.** "Serve nothing from an epoch known to be old" and "reads need no quorum" disagree on a server that is cut off between the certificate and its pages: without the root page
it could serve nothing for the whole partition. After a search of up to 8 peers has failed, it serves files that are live in its ledger, unless the pages that it has prove otherwise. It still reports no file as missing.

**Cost.** A server that is current pays one atomic load for each lookup. 300 concurrent requests for absent paths on a lagging one fetch each page once.

## Measured

54 server processes of 36 operators on 5 cores of a shared machine, default policy. During a publish of 60,000 files, three publishers saved single files, and each was read at once
through all 18 servers that do not vote, half by path and half by hash. Old and new ran alternately, from a throwaway test in `test/mesh`.

| | 0422538, three runs | d74a88f, three runs |
|---|---|---|
| Reads that got 503 | 74 of 2,088; 29 of 2,088; 71 of 2,052 | 0 of 2,340; 0 of 2,160; 0 of 1,926 |
| Read p50, ms | 48, 47, 48 | 45, 43, 44 |
| Read p99, s | 3.1, 1.9, 2.8 | 1.2, 0.8, 0.7 |
| The bulk publish, s | 56, 48, 46 | 53, 44, 48 |
| A 404 on the idle mesh, p50 in ms | 2.7, 3.0, 2.6 | 4.5, 3.4, 4.3 |

The slower 404 is the [second poll](refresh-after-pause.md#a-third-of-the-voters).

## An isolated server and 404

A server whose polls were inconclusive for 3 s answered from its own epoch, 404 included, and the manual called that a limit. A [soak](soak.md) then recorded three
such 404s from a server behind a link with 2 s of latency, for files saved 20 epochs later. Cutting a server off may cost time, and this cost a right answer.

| Option | Result |
|---|---|
| Exempt slow servers in the checker, as partitioned ones are | Rejected: the answer is wrong either way, and `rclone` acts on it |
| 503 for everything on an isolated server | Rejected: reads need no quorum |
| 503 in place of 404 unless a member of every quorum has answered (chosen) | Files that the server knows are served as before. In an archive of up to 3 voters, a voter confirms by itself |
| The same for 410 | Rejected: the gateway resolves again to check a holder's claim of retirement, and would serve the file after an error |
| The same under `/v1/` | Not built. Those answers prove absence in a named epoch, and the client asks several operators. One that reaches only a small side still exits 3 |
