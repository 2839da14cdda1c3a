# One scheduler for all reads

**Problem.** On the reference network, 3b09a2e had a warm p99 of 11 s. It chose holders without regard to distance or link rate, and had
separate mechanisms for hedging, silent servers, outages and popular files, each with its own state and budget.
[docs/design/reads.md](../docs/design/reads.md) describes the state machine that replaced them. The simulator runs the same code.

**The limit** is one round trip of 20 ms plus the size at 1 Gbit/s: p50 22 ms, and p99 125 to 190 ms by seed.

## Each part alone, in the simulator

Quarter scale, with faults and cheats, the mean of 3 seeds. "Sent" is bytes sent for each byte delivered.

| Removed | Warm p99, ms | Sent | Note |
|---|---|---|---|
| Nothing | 317 | 1.036 | |
| Moving a slow transfer to another server | 3,638 | 1.012 | |
| Caches (regional placement only) | 740 | 1.022 | 492 reads failed |
| Regional placement (caches only) | 568 | 1.050 | |
| Correcting the certified rate by observation | 371 | 1.032 | |
| Splitting a read across servers | 338 | 1.059 | |
| The load report in each response | 330 | 1.037 | |
| Refusals when another server would be faster | 330 | 1.047 | |
| Reading small files through a near cache | 319 | 1.035 | p99 up to 256 KiB rises from 163 to 177 ms |

Later changes, each against the version before it:

| Change | Effect | Kept |
|---|---|---|
| Probing the distance to every region after first contact | One-shot p99 from about 900 to 650 ms | Yes |
| Charging a move to the hedge budget | p99 from 317 to 365 ms, sent from 1.036 to 1.013. Machines gained, since waste costs them more | Yes |
| Reads above 32 MiB yield at the server | Steady p99 from 365 to 338 ms; beside a crowd from 651 to 365 ms | Yes |
| Under overload, the first piece decides whether a read starts | Completed bytes from 69 to 72, of a capacity of 73 | Yes |
| One refusal answers for the reader's other reads | Far fewer refused requests in an overload | Yes |
| Preferring holders to caches | No gain | No |
| Paying for retries from the budget | 10 and 9 failures after the loss of the fastest tenth | No |

## On separate machines

A tenth scale, seed 12, 90 s, one run each. Milliseconds, p50; p99. Rows add up, and the last one also had readers with more cores.

| Version | Warm | One-shot | Sent |
|---|---|---|---|
| 3b09a2e | 229; 6,775, and 172 failed | 941; 4,714 | |
| The peer | 125; 1,281, and 9 failed | 300; 2,178 | |
| First scheduler | 50; 672 | 176; 1,665 | |
| [Receive buffer](receive-window.md), and slow start in the prediction | 53; 562 | 124; 789 | 1.093 |
| Charged moves, and bursts of 10 ms at the server | 49; 521 | | 1.075 |
| Relayed lookups, large reads yield, confirmed capacity estimates (db9d55c) | 38; 457 | 86; 632 | 1.075 |

A crowd on one 64 MiB file failed 1,392 other reads at first, then 2, then none. The first run at quarter scale gave 59; 1,177, which led to the
[bound on bytes in one round trip](receive-window.md#the-bytes-of-one-round-trip). [docs/development/performance.md](../docs/development/performance.md) has the result.

## What separates it from the limit

- The simulator says 340 ms and the machines 545 to 638. The simulator has no packet loss, no CPU and no reader link that drops a burst.
- The 2,000 Mbit/s servers average 60% of their links, and up to 92%, at the reference load. The 500 Mbit/s ones average 33%. At 1.5 times that
  load they average 84 and 66%, and the p99 is 4.2 s; the simulator had 99.83% on time. Its event figures are too optimistic in the same way.
- `oc` has two fast servers at quarter scale. In the run of seed 7202 its p99 was 778 ms and that of `eu` 388 ms. Its plain readers were the slowest reads.
- About 2% of the reads come from another region, which is above the 99th percentile's share. That sets the small files' p99 near one long round trip.
- Plain readers take turns in the stream lane, and 1.2% of new connections repeated their SYN. That the second explains their p99 is inferred.
- The scheduler predicts links, not disks. With 150 operations a second and empty page caches, the fast servers used 42% of their links.

Not tried: caching for cold files on mid-rate servers before the fast ones fill, and a disk term in the load report.

## Price

On loopback, a read costs the client 400 to 475 µs of CPU instead of 270 to 310. The profile is flat.

## A rare failed read

One run of the tests failed `TestReadsInALargeMesh`: all 40 servers failed, the only healthy one too. 8 copies on 3 cores for 25 s did not repeat it. Reading the code showed
that a request cancelled just as its dial completed put the connection, which the cancellation then closed, into the pool. The next request to that server failed on it.
A test reproduces that without timing. The failed run's message omitted the healthy server's error, so that this was its cause is inferred.

## Quarter and full scale

The runs on 150 servers used a335216, one after another on one mesh. They precede the [fix of false estimates](pacing.md#false-estimates), which probably caused
the 30 and 24 refusals of plain readers before the events of two runs. The run on 600 servers used 82d3858.

Its set-up failed on the 5 machines of the Sybils: the harness copied the ledger's blob files for each of 140 servers, which filled the disks. The run went ahead with the
Sybils admitted and down. The harness now links those files, which is untested at that size. The peer's run had not reported when the machines were returned.

## Slow disks

At quarter scale, 150 operations a second and empty page caches gave 380; 10,911 ms, with 74 failed reads. That was the worst variant. `sendfile` leaves the disk
reads to the kernel's read-ahead, which starts small. `POSIX_FADV_WILLNEED` now requests the whole span first. A tenth scale, 25 s, no faults, one run each in this order:

| | Warm | First 10 s: completed, of 49% offered | Honest servers unverified at once |
|---|---|---|---|
| Without | 140; 6,407 | 23% | 10 |
| With | 60; 2,669 | 43% | 2 |

## Ordinary packets

At an MTU of 1,500 over HTTPS and 5% of the links, the warm p99 was 2,033 ms and the peer's 949 ms. It fell from 2,257 to 1,230 ms over the 30 s, for all readers together.
The 50 Mbit/s servers used 18% of their links and up to 68%, and the 500 Mbit/s ones 3%. A guess, not tested: rates measured during slow start make fast servers look slow.
Nothing was tried. It is the largest gap on a real network.

## Figures before paced requests

a335216 on 150 servers, seeds 7201 to 7203, 90 s: warm 43; 626, 42; 545 and 49; 638, one-shot 96; 741, 102; 702 and 113; 775, plain 149; 1,356, 153; 1,672 and 172; 1,400. None failed.

### Other loads and events

One run each, of 30 to 110 s, on 150 servers with the same faults.

| Case | Warm | Note |
|---|---|---|
| Uniform popularity | 55; 626 | |
| Ranges of 1 MiB | 63; 470 | |
| Every reader one-shot | One-shot 159; 1,755 | Some machines had no idle CPU |
| 1.5 times the rate, or 70% of the live links | 113; 4,185 | **87.2%** on time, against 99.9% |
| A crowd on a new 64 MiB file | **113; 4,155** | **4** other reads failed, and none of the crowd's. Its p99 from 15 s on is **19.6 s**, against 5 s |
| The fastest tenth is paused | **328; 7,003** | **110** failed. The demand is then 74% of the live links |
| The servers of `asia` are paused | 63; 1,171 | None failed after the pause |
| `eu` is cut off for 65 s | 47; 1,030 over the run | 523 of 550,000 failed, unreachable files included. Repair copied 48 GB. The p99 was still **1.4 s** 20 s after the heal |
| Every server is killed for 20 s | | The p99 is steady **35 s** after the restart, against 30 s |

Plan for a demand of at most half of the live links' capacity.

### 60 servers

One run each, on 77 machines.

| Case | Warm | Note |
|---|---|---|
| 2,000 files, grown from `init`, with faults and the founder's disk replaced | 30; 344 | None failed. The caches hold much of so small an archive |
| The same files without faults, at 137% of the links for 60 s | | **63 to 71%** of the capacity completes, against 85%. Many reads wait **over 20 s** before they fail. The p99 is still **12 s** 20 s later. No server became unverified, no repair started and no save failed |
| 150 disk operations a second, for 25 s from empty page caches, without faults | 60; 2,669 | None failed. The p99 of the last 5 s is 891 ms. Readers do not predict a disk's queue |

At an MTU of 1,500 over HTTPS, the median is half the peer's, but **the p99 is worse than the peer's**. This is the first 30 s of a new mesh, with faults, at a tenth of the rate.

| | Warm | One-shot | Plain |
|---|---|---|---|
| mirrormesh | 112; 2,033 | 186; 1,876 | 169; 1,222 |
| The peer | 212; 949 | 412; 1,163 | 416; 1,191 |
