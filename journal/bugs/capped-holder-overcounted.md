# A capped holder counts for more shards than it can send

Read from the code by a tester, a model.

**Cause.** Each shard was compared with the monthly budget alone. A holder can send any one of them, and perhaps not all in this month.

**Tried.** A build spent the budget over the claimed shards in order, and flagged the rest as refused. Nine real servers held 200 files of 200 kB, with 7 copies each,
under a cap of about half of what each stores. Nobody had read anything. One run of each:

| Rule | Files at risk | `drain` of one server |
|---|---|---|
| Each shard alone | 0 | Safe within 10 s |
| The sum | 117, and 168 after the drain's copies | Not safe after 120 s, with every copy made |

The sum is worse than the bug. A flagged copy also permits no eviction or displacement, and each repair uses budget and so flags further shards.

**Tried, in 988da4d.** A file is safe with 4 own copies, so each holder budgets a quarter of the shard. Any 4 that count can then send every shard once, with no new field in attestations.
The budget goes to the best ranks first. In shard order, all holders would flag the same shards.

Nine real servers held 200 files of 1 MB, each under the same cap. One run of each:

| Cap, of what a server stores | Files at risk | `drain` of one server |
|---|---|---|
| 50% | 0 | Safe in 6 s |
| 25% | 0, and 185 once the drain's copies had used up much of the budgets | 3 of 156 objects still waited after 90 s |
| 12% | 200. All budgets together cover under 80% of the archive | All waited |

Without a drain, no further copy was made in any row. With files of 200 kB, 25% left 174 files at risk, probably because audits used a larger part of the budget.

**Cost.** Where every holder has under about a seventh of its stored bytes left for the month, files are at risk, evictions stop, and a drain can wait for the next month or a higher cap.
Fewer than 4 own copies, as a drain may accept, cover only their quarters.

**Undone.** The storage tester, a model, found two regressions without any fault or reader: [needless repairs](caps-start-repair-that-exhausts-them.md) and [an endless drain](drain-never-ends-under-caps.md).

**Open:** `TestKnownIssueCappedHolderCountsForMoreThanItCanSend`. Attempt failed: both rules were worse than the bug.
