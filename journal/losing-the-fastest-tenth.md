# Shards without a holder after the loss of the fastest tenth

A model did this work. The figures are calculated from the real ranking of 600 servers, by `go test ./internal/storage/placement -bench LossOfFastest -benchtime 1x`.

**Problem.** On [400 separate servers](where-the-time-goes.md#third-table-commit-daa3de7e), 31 reads of four shards failed after that loss. No data was lost: the servers were paused.

**It is placement.** The fastest tenth is half of the fast servers, which hold four of a shard's seven copies. Beside 15% of offline and cheating servers, a fast holder is unusable with probability 0.575 and any other with 0.15.
That leaves 6.1 of 16,384 shards without a holder, which fits the four that were seen. A reader cannot help: its search already asks other servers, whose caches answer if they have the piece.

| Option | Such shards | Moves | Cost |
|---|---|---|---|
| Seven copies, four of them fast | 6.1 | | |
| Three fast copies; by the two probabilities | 1.6 | A seventh of all copies | One region has no fast copy of each shard. Servers must agree on the ranking, so it needs a new format |
| No regions | 0.6 | Over a third of all copies | [57% of reads leave their region](regional-placement.md) |
| `admin policy --holder-count 8` | 1.0 | Nothing; adds a copy | 14% more disk |
| `--holder-count 9` | 0.2 | Nothing; adds two | 29% more disk |

**Decision.** The ranking stays. No placement of seven copies reaches "no failed read": without regions, nearly half of such events still leave a shard without a holder.
More copies are the only cheap remedy, and an archive can already certify them. The default stays at seven, which the archive's disks are planned for.

`TestKnownIssueFastServersAreACommonCauseOfFailure` shows it. [Another entry](work-stealing.md#what-stands-in-the-way) has the p99 after that loss.
