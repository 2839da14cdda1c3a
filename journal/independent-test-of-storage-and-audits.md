# Independent test of inventory pages, samples, imports, second copies and relays

A model that wrote none of this code reviewed and tested f5cf5485, 57ff4dd9, 48ab3f8a, e3d55770 and f4bfd320. The meshes were real processes on one shared
32-core machine, at a load of up to 170, with `--accelerate 10` unless noted. Each row is one run, so its times are no benchmark. No byte was lost or wrong.

## Promises and results

| Promise | Run | Result |
|---|---|---|
| An upgrade keeps old copies until the new ones are audited | 40 servers of 29ef398 in four regions, with 2,000 files. `admin upgrade` under 100 reads/s. During the moves: 2 killed, 1 paused, 1 full, 1 emptied, 4 cut off, 4 cheats | The record of 280 s kept every exercised promise. On disk no file fell below 6 operators, and that only by the emptied disk. The fewest audited holders were 4. All repeated `get -r` runs, over 80, equalled the source |
| Surplus copies yield only while 7 remain | The same mesh, with quotas of 110% of its use and further uploads | No old file fell below 7 operators. The record of 120 s was clean. An upload that did not fit was refused |
| A cheat gets no credit | `claim-all-shards` on a server that held nothing, `outsource` and two droppers, in that upgrade | Unverified or excluded within 6 s, and then verified in at most 0.4% of the views |
| P6: a drop of 1% is caught | Default policy, 24 servers, 1,000 files in each shard, half of them added after the first samples. 8 cheats dropped a random or the smallest 1% | All were excluded after 1 to 16 s. A restart causes further samples, so this is below the steady 45 s |
| A sample is uniform | Review, and a new chi-squared test after an incremental import and a rebuild | Holds. The rejection step is exact, and a scan that races a commit is not cached |
| An interrupted import resumes, and answers only when complete | 300,000 paths. SIGKILL, SIGTERM and a full disk, each during the sort, the ingestion and the rebuild | 9 of 9 finished, with right totals, 80 of 80 right reads each, and no temporary file. The full server answered 503. The ledger peaked at 204 MB, and ended at 117 MB |
| Counts are exact, and paged holders are read and repaired | 7 servers each lost a random 60% of 24,000 files. One was emptied later | `status` showed exactly the 644 files without a copy. The other 23,356 had 7 copies after 43 s, and `get -r` returned exactly those |
| A slow holder does not block saves | Default policy. 80 batches of 2.3 MB, 40 at a time, and one of 7 holders capped at 2 MB/s | No failure. Saved after 102 s, and 24 s with the second fix. Its copies were complete after 102 and 108 s; the cap needs 92 s |
| A file gets 7 copies | A verified holder that trickles only its relay responses, and 100 batches | **Broken**, and fixed |
| A withheld page earns no credit | The auditors' simulated mesh | **Broken**, and fixed. A page with other bytes fails its hash, and counts as withheld |

The full disk was `fill-disk`, which gives `EFBIG`. Cheats on pages did not run as processes.

## A server regained the credit for a dropped file

A server withholds the page of a file that it lacks, and loses the credit of all pages without failing. It then attests no pages, passes the 300 recovery samples on
its other files, and attests the same pages again. Only new *shards* got 300 samples after a recovery, and a closing gap got 10. So the server was an audited holder of
the dropped file again within seconds. A gap or a lower inventory epoch allowed the same before, at the cost of a failed audit.

| Option | Result |
|---|---|
| 300 samples for all growth while a server is suspect | Not built. Each publish would cost an honest, recovering server 300 samples for 70 minutes |
| **300 samples for growth up to the newest epoch that the auditor has passed** | Chosen. `TestWithdrawalAndNewClaimRestoreNoCreditForADroppedFile` failed 8 of 8 runs before, and passes 24 of 24 |

The first version of that test had 3 auditors, and failed 1 of 10 runs after the fix. One auditor's 300 samples miss one file of 85 about one time in 30 (calculated), so it now has 7.

## A trickling source blocked copies without bound

Since f4bfd320 a job outlasts its publisher, which was the only judge of its rate, and routine repair waits for it. With one cheat among 7 holders, 34 of 100 files stayed
at 5 copies and 11 at 6, and nothing changed in 90 s, which is 15 minutes of the default policy. The cheat stayed verified. Each such job also kept one of 64 slots.

| Option | Result |
|---|---|
| A minimum rate for every job | Not built. Before the certificate, a slow uplink of the publisher looks the same |
| Repair ignores running uploads again | Not built. It fetches each slow copy twice, and frees no slot |
| **End a job below repair's 256 KiB/s once the ledger has all its objects** | Chosen. All 100 files had 7 copies on disk when the last `publish` returned |

The interval was first the policy's repair timeout. An accelerated policy makes that shorter than the fixed timeouts for a silent source, so it is a constant 15 s.
A full server does not repair, so it lacks the copies of a job that ends this way.

## The changed tests

| Test | Verdict |
|---|---|
| `TestAdoptingRegionsMovesLittle…`, pinned to format 3 | Right, and as strict |
| Its format 4 twin | **Was weaker.** Its required count follows from the ranking under test, and it omitted 37 operators. There, adopting regions moves 3.62 copies for 3.57 required, past the old 1%. It now has that case at 2%, and absolute limits of 1.5 and 3.7 copies |
| `TestArchiveAdoptsRegionsUnderReadLoad` | Right, with the same dependence on the ranking. The twin's absolute limits now cover that. Its checks of coverage, reads and copies are unchanged |
| Upload tests with seven contacts | Right, and as strict: the counts are exact, and the publisher must still send each byte once |
| `TestWithheldPageCostsTheCreditOfAllPages` | **Was weak.** Trials for outsourcing made the cheat unverified, which hid the missing rule. It now drops the empty file, which no trial draws, and detects its mutant in 10 of 10 runs. The design said that such a server stays verified, and is corrected |
| The deleted tests of retained lists | Replaced by tests of a wrong hash, of missing and endless pages, and a fuzz test |
| `isHolder` through the resolver; the largest statement with ranges; the scaled counts of ranges | Right. The second is stricter, and the third keeps the old numbers of files |

## Open

- A job whose objects are never certified still has no minimum rate. The expiry of its offer cannot end it, since a slow upload renews its receipts afterwards.
  Since fixed: the minimum rate applies from that expiry on. A publisher that still runs treats the end as starvation, and repeats the job at its offset.
- Shards with a gap share their samples, and an audit stops after 64 draws of uncovered files. A server that gives its own 190 shards a gap, and claims all others with a gap
  and no file, gets about 0.75 samples in an audit instead of 10. A drop of 1% is then found in about 10 minutes instead of 45 s. That is calculated and not run. Retained ranges allowed it before the pages.
