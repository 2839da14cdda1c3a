# Five runs of the history load

The history tester, a model, lists five runs of `history/history_load.py`. Another model ran them unchanged, with random seeds, on 32 cores whose load average reached 1,200.
Every run is listed. A count is of the cases that violate a rule, without the rules that start with `note`.

| Run | Arguments |
|---|---|
| 1 | `--seconds 420 --faults long_partition,partition,partition_restart,pause,short_pause,kill` |
| 2 | `--seconds 420 --faults long_outage,wipe,restore,kill,delete_objects` |
| 3 | `--seconds 420 --operators 10 --servers 14 --concurrent-faults 2` |
| 4 | `--seconds 300 --operators 7 --servers 9 --writers 12 --write-interval 0.05 --pause-fraction 0.2 --faults cheat,short_pause,pause,kill` |
| 5 | `--seconds 270 --operators 22 --servers 30 --faults short_pause,kill,restart_all,pause,wipe,partial_partition` |

At c4ecd4c:

| Run | Count | Rule | Cause |
|---|---|---|---|
| 1 | 1 | A publish that exits 1 has not saved the file | [A mixed directory](bugs/concurrent-publishers-mix-a-directory.md) |
| 2 | 1 | Replacements and deletions share one epoch | [A reported plan](bugs/publish-reports-anothers-change.md) |
| 3 | 1 | `publish` is available under tolerated faults | [A purge during the upload](bugs/purge-during-upload-fails-allow-purged.md) |
| 4 | 4 | A publish that exits 1 has not saved the file | A mixed directory |
| 5 | 0 | | |

One case of run 4 looked like a refused change that took effect 50 epochs later. The checker had named the first of several commands with those bytes, and a later one had saved the mixed epoch.

| Later build | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 |
|---|---|---|---|---|---|
| With the fixes of the mixed directory and the purge | 0 | 0 | 0 | 0 | 0 |
| ebd7cc7, with that of the reported plan too | 2 | 0 | 7 | 0 | 0 |
| With the fix of the date too, shortly before 977c5ff | 0 | Not run | 0 | Not run | Not run |

At c4ecd4c, 12 of 6,090 `publish` commands saved a mixed epoch. With the first of these builds, 0 of 4,470 did.

The two cases of run 1 were [a cut-off server's 304](bugs/isolated-server-validates-later-date.md).

The seven of run 3 are one write and six reads just after epochs 83 and 84, whose headers are dated 0.36 s and 0.60 s after clients had seen them.
The checker assumes that no header is more than 0.25 s ahead, while voters accept 2 minutes. A copy of the checker with 1.5 s finds no violation in that record, and the file is in the final manifest.
Three servers had just restarted. [A delay in one direction](bugs/one-way-delay-shifts-header-time.md) shifts the voter time of such a server, which is now fixed.

The consensus fixer, a model, then ran them two at a time. Other tests raised the load average from 2 to about 1,000 during the second row, and it fell to about 100 for the last two runs.

| Build | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 |
|---|---|---|---|---|---|
| 0d586db | 0 | Not run | Not run | 0 | Not run |
| With the fix of the clock samples | 0 | 0 | 0 | 0 | 42 |
| With that of [the emptied voter](bugs/emptied-voter-confirms-old-epoch.md) too | 6 | 10 | 0 | Not run | 3 |
| The same, at the lower load | Not run | Not run | Not run | 0 | 0 |

The 61 cases at the higher load are all of availability under tolerated faults: 503 or exit code 5, and no wrong answer. The 42 coincide with an epoch that was certified only in round 10, and nearly a minute passed
between its header and the next. Voters that hold a lock confirm no miss. The run with 3 cases certified only 17 epochs. Starvation of the CPU is the likely cause, but that is not shown, and nothing was changed for it.

A model ran all five at once on c7f486f, at a raised priority and a load average of about 40. None had a violation, in 145 to 166 rules.
The rules that only count admitted staleness (J14, J15) had cases, including 5 stale files from servers without a partition.
