# A capped holder counts for more shards than it can send

Read from the code by a tester, a model. **Open:** `TestKnownIssueCappedHolderCountsForMoreThanItCanSend`.

**Cause.** Each shard is compared with the monthly budget alone. A holder can send any one of them, and perhaps not all in this month.

**Tried.** A build spent the budget over the claimed shards in order, and flagged the rest as refused. Nine real servers held 200 files of 200 kB, with 7 copies each,
under a cap of about half of what each stores. Nobody had read anything. One run of each:

| Rule | Files at risk | `drain` of one server |
|---|---|---|
| Each shard alone | 0 | Safe within 10 s |
| The sum | 117, and 168 after the drain's copies | Not safe after 120 s, with every copy made |

The sum is worse than the bug. A flagged copy also permits no eviction or displacement, and each repair uses budget and so flags further shards.

**What a fix needs.** The holders' budgets must be added up: seven that can each send half of their copies can restore everything.
That needs the budget in the attestation, and released servers reject an unknown field.

**What is at stake.** No copy is lost. After a loss of the other holders, reads and repairs beyond the budget wait for the next month, and the flags are set once it is used.
