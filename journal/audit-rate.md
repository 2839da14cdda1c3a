# The audit rate

## Problem

A server that has dropped 1% of its files must be caught within hours, and the goal is 99.9% in 10 minutes. An idle
server has 25 KB/s, 5 disk reads a second and 0.5% of a core for everything, so audits cannot simply be frequent.

## Arithmetic

Independent samples miss a 1% loss with probability 0.99^n, whatever the number of files. 99.9% needs
ln(0.001)/ln(0.99) = 688 samples, and 688 in 10 minutes is 1.15 a second. A sample costs the server one or two disk reads
(the 16 KiB group, and the tree of a larger file) and about 1.3 KB.

| Auditors x samples / interval | Samples/s | Mean time | 99.9% | 99.9% if only half the samples can hit | Reads/s |
|---|---|---|---|---|---|
| 1 x 10 / 30 s | 0.33 | 5 min | 34 min | 69 min | 0.3 to 0.7 |
| 7 x 5 / 30 s | 1.17 | 85 s | 9.8 min | 19.7 min | 1.2 to 2.3 |
| **7 x 10 / 30 s** | **2.33** | **43 s** | **4.9 min** | **9.9 min** | **2.3 to 4.7** |
| 7 x 20 / 30 s | 4.67 | 21 s | 2.5 min | 4.9 min | 4.7 to 9.3 |

The table is calculated; only the chosen row was run. The fifth column decides it. Half of the samples are uniform by
file and half by byte, and a careful cheat drops what one half never sees: the smallest files, or parts of the largest.
Ten samples is the least that still meets the goal then, and twenty would break the budget of disk reads. With 4 of 7
auditors honest, 99.9% takes 8.6 minutes for a random loss and 17 for a careful one.

The last column counts object reads only. Each sample also costs the auditor one scan of a shard's index, and the server
one lookup. If the manifest is not in the page cache, that adds at least 4.7 reads a second, and the budget is missed.

Seven auditors come from the vote, not from the rate: with a tenth of operators Byzantine, 4 of 7 are Byzantine for
0.27% of servers, against 2.8% for 2 of 3.

Counting on each auditor to catch a silent cheat by itself would miss the goal: one auditor misses for 10 minutes with
probability 0.99^200 = 13%, and 4 of 7 do with probability 0.8%. So an unanswered challenge is listed in the verdict and
every other auditor asks it at once. The first hit by any of the seven is then enough, as it is for evidence.

The 300 samples after a loss find a remaining 1% loss with probability 95% for each auditor. The first hit is a new loss
for all, and 4 auditors all miss with probability 0.99^1200 = 6 in a million.

## Measured

`go test -tags study -v -timeout 1h ./internal/testnet/auditstudy -run Dropper`: 99 servers of 33 operators, 15,000 files
of 2,000 bytes, default policy, data on tmpfs, on a 32-core machine shared with other work (load average 300 to 900).
One server of each operator became a cheat, 5 s apart, and dropped 0.94% of its files. Times run from its restart as a
cheat until one honest node reports it. One run of each kind; a further run of the silent kind ended before any cheat
started, because its publish timed out under that load.

| Cheats caught, of 33 | 15 s | 30 s | 1 min | 2 min | 3 min | Mean | Longest |
|---|---|---|---|---|---|---|---|
| Calculated for 0.94% | 9.3 | 16.0 | 24.2 | 30.7 | 32.4 | 45 s | 99.9% in 5.2 min |
| Invents proofs: excluded | 11 | 20 | 31 | 32 | 33 | 30 s | 123 s |
| Stays silent: unverified | 7 | 13 | 20 | 33 | 33 | 44 s | 81 s |
| Admits and claims again: unverified | 15 | 22 | 30 | 33 | 33 | 26 s | 89 s |

Two rows are faster than calculated. The likely cause, which I did not isolate, is that a third of the mesh was being
caught at once: a replacement auditor and a newly repaired shard both bring further samples. Plan with the calculated
row. 99 cheats agree with it, but are too few to measure a 99.9th percentile. No silent or admitting cheat was verified
again in the next 5 minutes.

From the first evidence to exclusion on all 66 honest servers took 0.11 s at the median, 1.9 s at p90 and 3.1 s at most,
over 33 cheats. The promise is 60 s. The goal of 2 s was missed at the tail, at a load average near 900.

These runs, and those in [audit-loss.md](audit-loss.md) and [auditor-assignment.md](auditor-assignment.md), had no false
exclusion in 42 honest server-hours.
