# Where a large publish spends its time

`publish` missed two of its three goals: 11 to 14 s for the 2,900 mixed files against 8, and 17 to 20 s for the 37,000 chunks against 10. A model did the work and the testing.
The figures are from `benchmarks/data-sets.sh --cases publish` on a new mesh, with a temporary trace in the client and the voters. *Quiet* is an idle 32-core EPYC.
*Local* is a shared machine at a load average of 20 to 140, where equal runs differ by up to 2 s.

## The timeline at b01715cf

Seconds from the start of the command, quiet. The mesh has 28 servers and 14 voters, five of them at 50 Mbit/s. One run of each of the last two rows already had the faster junction scan.

| | Scanned, planned | Last push | Last quorum | Last batch certified | Commit | Exit | Limit |
|---|---|---|---|---|---|---|---|
| 1 GiB, one run | 1.0 | 9.4 | 22.8 | 23.1 | | 23.2 | 18.5 |
| Mixed, four runs | 0.3 to 0.5 | 5.9 to 7.3 | 8.7 to 10.8 | 9.9 to 12.6 | 10.7 to 13.6 | 10.9 to 13.8 | 5.5 |
| Chunks, three runs | 1.2 to 1.4 | 5.7 to 8.2 | 6.2 to 9.2 | 16.1 to 18.2 | 17.6 to 19.9 | 18.0 to 20.3 | 7 |

- **1 GiB:** hashing, then 17.2 s through the 500 Mbit/s link of the fourth holder, then one epoch.
- **Mixed:** the two 2,000 Mbit/s feeders must send 1,130 MB, which takes 2.5 s at their paced rate and starts at 1 s. A further hop, the receipts and one epoch add 2 s.
- **Chunks:** the holders are bound by CPU time until about 4 s. The changes have 4.8 MB, so they need two epochs and a commit, of about 1 s each on voters with one core.

During the certificates of the chunks the machine was 55 to 85% idle. The voters mostly waited for bytes.

## The causes, and what each change gained

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| A change crosses three links within its epoch: to the proposer, a relay and a voter. Each pair is new, so each hop is in slow start | 95 KB took 0.9 s from proposal to decision, 650 KB 1.5 s, and 2.6 MB from a proposer at 50 Mbit/s 3.5 s | The client submits to a near, fast voter, which broadcasts. Proposals name hashes | From proposal to decision: 0.4 s for 650 KB and 0.7 to 0.8 s for 2 MB, local |
| A server without a vote answers only after it has fetched and applied the set | Up to 1.5 s after the decision | The same choice of a voter | 0.1 to 0.5 s, local |
| A feeder's sending delays its acknowledgements. The round trip grew from 20 to 60-100 ms, and a send buffer has 4 MB | `ss`: 35 to 55 MB/s on each push | Several connections for each feeder | Pushes 5.6 to 3.9 s and the command 10.9 to 9.2 s, one quiet run each with four connections |
| A receipt covers a whole job. A tenth of the files need `asia`, so the quorum waited for all 650 MB there | Its job ended last in most runs | Two jobs for each holder | Quorum of one batch at 7.0 to 8.0 s against 10.3 s (one run), local |
| A new client knows the distance of only the regions that it has asked, and took the others for 1 ms farther | `asia` was given as much as `eu` | Probes before the first relayed batch | Needed by the two choices above. It costs up to 0.2 s |
| Above 512 MiB a command had a stage, and so one more epoch | 0.6 to 1.3 s | The limit is 2 GiB, which the first four batches of a stage upload without a certificate anyway | That epoch. I chose this knowing the size of the data set |
| Each staged addition scanned the stage and the manifest | A quarter of a proposal's CPU time | One scan for each directory without files | 0.69 to 0.39 s for 37,000 files, one run each |

Together, in three alternating quiet runs with equal seeds. Both goals are still missed.

| Seconds | b01715cf | 2914846d | Goal |
|---|---|---|---|
| Mixed | 11.3, 15.7 (3.1 of them for freshness), 10.1 | 10.2, 8.6, 9.0 | 8 |
| Chunks | 20.9, 20.5, 19.1 | 14.5, 13.6, 12.2 | 10 |

## What did not help

These were switches in the traced build, of a few lines each.

- **Replication always on:** epochs took 0.6 s, but it copies one change at a time, 1.1 s each. The last decision was at 17 to 18 s, as without it (quiet, two runs).
- **Eight uploads at once** instead of four: 18.1 s against 18.0 (quiet). The receipts came no earlier.
- **A regional window of 0.3 to 0.5 s** instead of 0.15: within the noise. So was an enlarged receive buffer.
- **Offering the spare jobs 2.5 s later:** the quorum came at 5.7 to 10.0 s in six runs with various other switches. It needs quiet runs, and would delay the reaction to a fault.
- **Four connections for each feeder** lost up to 6% of the bytes at the feeder's link. In one run a stripe counted as lagging, and the backups made it 13%. Three are as fast.

My first guess for the chunks was the CPU time of the ledger. It is 1 s for each server in the whole command.

## What stands in the way

- The last bytes of a batch reach a 500 Mbit/s holder in `us` at 5.5 to 6 s, behind two saturated sources. Spare jobs share those sources, and the holder's own link, equally with the needed ones.
  A priority in the relay request would remove that.
- A proposer builds as soon as the first hash arrives, so eight batches take three or four epochs.
- Auditors' plain reads sometimes exceed a server's budget of sparse reads, and the command then waits 3 to 4 s for freshness: in 3 of about 25 local runs. An archive with readers always has that wait.
