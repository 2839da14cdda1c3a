# What every server does with each epoch

On 600 servers, 30 ms of CPU time for each file leave each server 50 µs. So work that every server does for every file counts 600 times, and the seven copies hardly count. The author is a model.

## Where the time went

Profiles of ten servers during a load of 800,000 files onto 600 servers, at 431d09f3. The rest is nearly all the ledger.

| Share of a server's samples, % | Voter, batches | Other, batches | Other, commits | Grows with |
|---|---|---|---|---|
| Drawing files from receipts | 4.5 | 4.0 | Under 0.8 | Servers × files |
| Looking for additions to the server's shards | 0.9 | 3.0 | 5.1 | Servers × files |
| Looking for descriptions of data sets, for the download counts | Under 0.8 | Under 0.8 | 4.0 | Servers × files |
| The scan of all shards for the status | Under 0.8 | 1.1 | Under 0.8 | Servers × time |

On 160 servers of one machine, with ext4, receiving and syncing all seven copies was 4.4% of 10.9 ms for each file, and gossip 1.9%.

**Wrong guesses.** I expected the 600 pins, syncs and signatures of a batch, the inventories and their gossip, or the planner to matter. None has 2% of those profiles.

## Additions

`Ledger.ScanAdded` reads every changed page of the manifest and the table, to find the 1% of the entries that are in the server's shards.

| Option | Result |
|---|---|
| The ledger keeps the IDs of its last epochs | Not built. A commit has up to millions, and a follower that is behind needs the scan anyway |
| Read the index of each claimed shard that has changed | Alone it is quadratic in a small mesh: a batch changes a quarter of all shards |
| That, unless those shards have over ten records for each changed shard of the archive ("Read less of each epoch on every server") | Built on a guess: that a record costs a tenth of an entry. It costs four entries, so this was slower for batches |
| **That, if the archive has gained four files for each of those records** | Chosen. It needs only totals that the ledger has in memory. An epoch without an addition to a claimed shard reads nothing |

CPU ms for one epoch of `BenchmarkBulkLoad`, for a server with 7 of 600 parts, on a loaded machine. The ledger by then kept the pages of a recent epoch in memory.

| Epoch | Records in the server's shards | Reading those | `ScanAdded` |
|---|---|---|---|
| 20,000 staged files | 2,400 to 9,400 | 5 to 52 | 11 to 35 |
| The same, later | 11,800 to 23,500 | 35 to 75 | 13 to 39 |
| A commit of 250,000 | 23,500 | 25 to 90 | 141 to 418 |

## Receipts

Every server draws from one receipt of each signer in 30 s, which needs the decoded publication. Each signer had its own period, so some signer was due in most publications.
All now share one period. The first publication of a period covers about 570 of 600 signers, and later ones are decoded only for the rest. A receipt is still skipped only if its signer had a draw in the last 30 s.

Drawing only when a server becomes an auditor would cost nothing, but the ledger keeps 32 change sets, which can be less than the 150 s that a new auditor must cover.

## Afterwards

Two voters and two other servers in [the load of 2 million files](loading-600-servers.md), during its batches. The ledger had become faster too, so these are shares of a smaller total.

| Share of a server's samples, % | Voter | Other |
|---|---|---|
| Receiving uploads | 4.3 | 12.6 |
| Looking for additions | 1.3 | 3.9 |
| The scan for the status | 0.7 | 1.4 |

Drawing from receipts and looking for descriptions were each below the profile's cut-off of 0.5%. The changes were not measured one by one at that size.

Not done: files of 64 KiB to about 1 MiB [still take a request for each copy](small-files-on-many-servers.md#the-choice). Preferring the same feeders among the seven holders would not help:
by calculation, the 58 objects of a job would still come from about 45 servers.
