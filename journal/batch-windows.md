# Separate windows for uploads and submissions

One window covered a batch from its hashes to its certificate. Of 37,000 chunks, the last four batches therefore [began to upload](upload-relay.md#where-the-time-goes-now) only after the first certificates,
and then competed with the repair of the first four. The author and the testers are models.

All figures are local: `benchmarks/data-sets.sh --cases publish --data-sets chunks` with a trace in the client, at load averages of 11 to over 300, mostly alternating. They show the order of events, and are too noisy to prove a gain.

| Design | Last receipt, s | Last certificate of a batch, s | Exit, s |
|---|---|---|---|
| One window of 4 | 45.2, 146.5, 22.5, 29.4 | 50.5, 151.8, 26.3, 35.0 | 53.3, 154.1, 29.3, 39.5 |
| **A window of 4 for each step, and 16 batches in all** | 12.4, 8.4, 17.7, 17.9 | 26.2, 22.4, 31.7, 29.0 | 35.6, 30.0, 36.9, 34.7 |
| The same with `minBatchWindow = 8` | 16.0 | 29.1 | 35.1 |

The run of 154 s had its first receipt at 50 s, before the designs differ. I did not find the cause.
Windows of 8 gained nothing in their one run, and would double both a slow uplink's time to its first certificate and the changes that wait at a slow mesh.

## What remains

The goal of 10 s is far off, and the bottleneck is now the certificates.

- **Batches share few epochs.** Eight changes of 670 KB took 4 to 6 epochs with a batch, of 2 to 5 s each. I had expected two.
  My reading, not tested: a server forwards a large change to one proposer only, and that one proposes as soon as the first has arrived.
- A batch whose certificate comes 10 s after its receipts asks its holders again, which took 1 to 2 s. Earlier uploads make that more frequent, also for the last batch.
- The commit and its acknowledgements took 2 to 3.5 s.
- The wait for freshness was 0 in 7 of these 9 runs, and 3.8 to 4.0 s in the others. I did not find whose reads were the demand.
- The 2,900 mixed files are two batches, so no window limits them.

## Four uploads, however fast they end

The window of uploads also grew with each batch that left it. On 600 servers, eight publishers then uploaded 13,000 files a second while the voters certified 3,700.
The holders refused 172 pushes that had waited 10 s for one of their 32 slots, and fetched those copies later by routine repair, in 3,303 shards.
The window of uploads is now fixed at 4, so eight publishers have at most 32 pushes at one server. Only that of submissions grows.
In [virtual time](slow-holders-among-many.md), four batches carry 1,000 files a second when each sync takes 2 s. A publisher of that load needs 290.

Seconds of `publish` on the reference network with 28 servers, seed 7341, in three alternating runs on a quiet machine with 32 cores. The second row also has [the publisher's other changes](slow-holders-among-many.md), and those of the ledger.

| | `mixed` | `chunks` | 1 GiB | `chunks` again, unchanged |
|---|---|---|---|---|
| 431d09f3 | 11.8, 10.9, 9.5 | 16.9, 12.4, 12.6 | 26.1, 24.4, 23.5 | 9.6, 5.8, 6.1 |
| 9347b906 | 12.1, 9.7, 8.4 | 12.3, 11.8, 10.6 | 24.2, 24.6, 23.9 | 6.0, 8.6, 8.4 |

The publisher sent the same bytes in all: 1.01, 1.09 and 1.00 for each byte. The host delayed the first run of 431d09f3.
The checks of unchanged files use this window too, so I suspected it for the last column. But on one mesh of a shared machine, in seven alternating runs each, the old client took 6.6 to 8.3 s and the new one 5.5 to 7.6 s.
