# The figures of ed2119cc, against b01715cf

A model ran these. Pairs are p50; p99 in ms. One virtual machine with 32 vCPUs, the commits alternating, each with its own equipment. No answer was wrong.
[Performance](../docs/development/performance.md) has the commands. *Wait* is the time in seconds that the vCPUs waited for the host, including set-up.

## 60 servers

Reads are of the first 60 s. Bytes, repairs, saves and marked answers are of all 70 s. The wait of ed2119cc includes the restart.

| Seed | Commit | Warm | One-shot | Plain | Bytes sent | Repairs | Saves | Marked | CPU | Wait |
|---|---|---|---|---|---|---|---|---|---|---|
| 9721 | b01715cf | 29; 196 | 87; 295 | 138; 381 | 1.045 | 69, 130 MB | 4,939; 13,447 | 0 | 53% | 10 |
| 9721 | ed2119cc | 29; 189 | 87; 281 | 138; 411 | 1.046 | 9, 5 MB | 4,593; 6,088 | 0 | 51% | 14 |
| 9722 | b01715cf | 30; 294 | 88; 430 | 137; 489 | 1.052 | 261, 416 MB | 4,821; 10,310 | 0 | 61% | 30 |
| 9722 | ed2119cc | 30; 253 | 88; 416 | 136; 507 | 1.052 | 198, 253 MB | 4,777; 6,789 | 20 | 64% | 79 |
| 9723 | b01715cf | 29; 273 | 87; 620 | 132; 414 | 1.050 | 137, 181 MB | 4,839; 9,745 | 0 | 54% | 5 |
| 9723 | ed2119cc | 29; 267 | 87; 432 | 134; 456 | 1.064 | 736, 469 MB | 4,938; 7,948 | 0 | 57% | 64 |

| The 10 s after the loss | Warm | One-shot | Plain | Failed |
|---|---|---|---|---|
| b01715cf | 38; 749, 38; 814, 40; 1,006 | 146; 2,858, 138; 1,776, 136; 1,698 | 161; 1,107, 149; 1,156, 166; 1,524 | 0, 5, 0 |
| ed2119cc | 38; 701, 38; 726, 44; 1,267 | 137; 2,652, 151; 1,749, 137; 2,166 | 163; 1,159, 151; 1,086, 173; 2,032 | 0, 0, 0 |

The saves' p99 fell in every seed, and the warm p99 by 2 to 14%. The plain p99 rose by 4 to 10%. Seed 9723's repairs and loss, and seed 9722's marked answers, are worse and were not diagnosed.

A shorter check of 20 s without an event, b01715cf and then beddf301, with waits of 41, 17, 23 and 2:

| Seed | Warm | One-shot | Plain |
|---|---|---|---|
| 9701 | 30; 229 and 29; 227 | 90; 325 and 88; 287 | 131; 543 and 128; 637 |
| 9702 | 29; 310 and 29; 301 | 84; 744 and 83; 479 | 132; 453 and 130; 389 |

## Restarts

Only ed2119cc ran the restart. It followed the run above on the same mesh, whereas earlier figures had a new mesh. About 6,800 reads of each run failed, and none from second 5 after the restart.

| Seed | Seconds 5 to 15 | Seconds 15 to 25 | Marked warm answers | Saves |
|---|---|---|---|---|
| 9731 | 31; 223 | 28; 209 | 4,198 | 4,715; 18,768 |
| 9732 | 32; 327 | 29; 277 | 4,329 | 5,139; 19,723 |
| 9733 | 33; 270 | 28; 197 | 4,045 | 4,598; 18,705 |

The next epoch of a bulk restart is the first increase of `mirrormesh_epoch` on either of two servers, polled every 0.3 s. In one run, the poll before the kill timed out after 5 s and ended the run.
Server CPU ran at the same time on other vCPUs: 420af68 beside b01715cf, and ed2119cc beside itself.

| Bulk restart | Next epoch, s | Failed reads | Publish, s | Wait | µs a read: 68 voters; 17 | Idle cores: 68 voters; 17 |
|---|---|---|---|---|---|---|
| b01715cf | 15.5 | 427 | Over 45 | 8 | 1,203; 463 | 0.90; 0.15 |
| ed2119cc | 18.8 | 9 | 44.6 | 7 | 1,375; 449 | 1.33; 0.19 |
| b01715cf | 12.4 | 0 | Over 45 | 1 | 1,136; 446 | 0.89; 0.15 |
| ed2119cc | No result | | | 85 | 1,455; 615 | 1.93; 0.22 |
| b01715cf | 25.4 | 9,267 | Over 45 | 95 | 1,735; 633 | 0.93; 0.18 |
| ed2119cc | 25.3 | 12,423 | Over 45 | 14 | 1,425; 491 | 1.16; 0.19 |

On a quiet host the next epoch is later than at b01715cf. Both are later than the 9.6 to 11.4 s [of b0c85136](data-set-round-figures.md).

## Data sets

Seconds, with `FILE_SEED` 9711 to 9713 and a new mesh for each run. The waits were 113, 6 and 8 for b01715cf, and 12, 15 and 10 for ed2119cc, whose runs also had rsync and the 4 GiB file.

| | Commit | `large` | `mixed` | `chunks` |
|---|---|---|---|---|
| `get -r` | b01715cf | 6.78, 4.27, 3.51 | 1.95, 2.20, 2.18 | 1.45, 1.34, 1.43 |
| | ed2119cc | 3.20, 3.00, 2.91 | 1.82, 1.81, 2.21 | 1.33, 1.63, 1.59 |
| Again | b01715cf | 0.17, 0.34, 0.36 | 0.15, 0.15, 0.39 | 0.39, 0.38, 0.38 |
| | ed2119cc | 0.36, 0.23, 0.10 | 0.20, 0.15, 0.17 | 0.39, 0.38, 0.40 |
| `publish` | b01715cf | 25.0, 25.2, 23.7 | 17.0, 11.2, 10.7 | 23.2, 18.0, 22.6 |
| | ed2119cc | 25.3, 24.5, 24.8 | 10.9, 8.8, 9.8 | 12.7, 13.1, 12.2 |
| Again | b01715cf | 1.9, 1.2, 1.3 | 7.8, 4.0, 3.8 | 6.8, 6.3, 6.7 |
| | ed2119cc | 1.4, 1.4, 1.2 | 3.4, 3.6, 3.7 | 9.0, 9.1, 7.2 |
| From its start to all copies; the wait ended 8 s after the exit | b01715cf | | 19.2, 18.1, 18.3 | 24.3, 18.8, 24.5 |
| | ed2119cc | | Over 18.9, 16.8 and 17.8 | Over 20.7, 18.1, 17.6 |

An unchanged `publish` of `chunks` is slower in every seed, and its `get -r` in two. Neither was diagnosed. One `get -r` of `mixed` used 321 MiB. A new 4 GiB file took 14.5, 14.4 and 15.3 s to one server on loopback.

## The large cases

One run each, of ed2119cc.

- **A million files** took 204.68 s. The run's limit of 420 s ended the benchmark after that, so the memory and the load's report are missing. The latency case followed on the same mesh, with no failed read. The wait of both was 186.
- **The publish** had half of the target's 20 GB, for lack of time. The load ended after 101 of its 198 s. No read or save failed, and 180 routine repairs fetched 227 MB. The publisher used 235 MiB.
  Its interface peaked at 169% of the link, so the link dropped many packets. The cause of the 41% was not traced. The wait was 11.

Not run at this commit: HTTPS, the mount, the site cache, the gateway's ranges and the first search.

## Superseded figures

These stood in the performance page. Its former 60-server and restart figures are in [the previous entry](figures-of-9d1407e5.md) and [the one before](data-set-round-figures.md).

### Data sets

Seconds of a new client at 4 Gbit/s, with 28 servers, an MTU of 1,500 and no other load: `FILE_SEED=N benchmarks/data-sets.sh --cases CASE`.
[The data sets](../docs/development/wide-area.md#data-sets) are one file of 1 GiB, 2,900 files with 650 MB, and 37,000 files with 366 MB.

| | Commit | `large` | `mixed` | `chunks` |
|---|---|---|---|---|
| Target of `get -r` | | 3 | 2 | 2 |
| `get -r` from `eu`, seeds 9411 to 9413 | 3da135be | **3.02, 3.23, 3.07** | **2.07**, 1.82, 1.84 | 1.26, 1.22, 1.28 |
| From `asia`, seeds 9411 to 9413, after other downloads | 3da135be | **3.01, 3.24, 3.26** | 1.96, 1.91, 1.94 | |
| From `asia`, seeds 8301 to 8303 | eef168b6 | | | 1.34, 1.34, 1.81 |
| rsync from `eu`, other seeds | | 9.0 to 9.2 | 5.6 | 3.4 to 3.6 |
| `get -r` again, unchanged | f6f146a1 | 0.16 to 0.20 | 0.13 to 0.14 | 0.34 to 0.35 |
| rsync again | | 0.33 to 0.36 | 0.55 | 2.1 |
| Target of `publish` | | 25 | 8 | 10 |
| `publish` from `eu`, three times to one mesh | 872bee76 | 23.9, 24.1, 23.9 | **12.3, 9.9, 15.9** | **25.2, 26.3, 29.2** |
| Bytes that it sends for each byte | 872bee76 | 1.00 | 1.00 to 1.01 | 1.06 to 1.07 |

- The seed selects the 7 holders of `large`, whose links and distances [bound its time](bulk-downloads.md#where-the-time-of-a-large-file-goes).
- Those publishes went to four holders. With offers to all seven, every copy of `mixed:0.5` and `large:0.25` existed 0.9 to 5.9 s after the exit, in three runs each on a loaded machine.
- Not measured on an idle machine: transfers beside the reference load, `million`, `benchmarks/joining-server.sh`, `publish-source.sh`, the library, Python and the gateway.

[Staging](../docs/design/staging.md#cost) has the figures of large commands.

### Before format 4

The remaining cases have not run with format 4. Separate servers are Linux virtual machines with 4 GiB for each vCPU: 3 vCPUs at 2,000 Mbit/s, otherwise 1.
Reader machines have 4 or 5. Their traffic is HTTP with BBR, through a tunnel with an MTU of 60,000.

#### 150 servers, 5,000 reads a second

Commit 98bc54b, three seeds of 60 s, cold clients included, with 10% offline and 5% cheating. That commit misjudges the TCP window and requests too many pieces at once.
The correction, 91df6af, has run in namespaces but not at this size. The peer's figures are from three other seeds of 90 s.

| | Target | Seed 8201 | Seed 8202 | Seed 8203 | The peer |
|---|---|---|---|---|---|
| Warm | 40; 500 | **47**; 480 | **43; 562** | **42; 2,028** | 130 to 137; 1,042 to 1,165 |
| The limit | | 23; 173 | 22; 190 | 22; 120 | |
| Warm, up to 256 KiB | p99 150 | 31; **213** | 29; **229** | | |
| Warm, on time | 99.9% | **99.82%** | **99.65%** | **98.3%** | |
| Failed | 0 | 0 | 0 | **71** | 12 to 16 |
| One-shot | 110; 800 | 110; 621 | 108; **1,051** | 105; **3,681** | 294 to 311; 1,701 to 1,726 |
| Plain | 100; 800 | **163; 1,318** | **150; 1,541** | **151; 11,334** | 294 to 314; 1,675 to 1,848 |
| Bytes that servers send for each byte delivered, with cache fills and repair | 1.05 | **1.108** | **1.106** | | 1.06 |
| Save of 16 KiB | p50 1,500 | 884; 1,857 | 1,060; 1,702 | | |

In seed 8203 a tenth of the reads in `asia` stalled. [The journal](paced-requests.md) has the probable cause, and what each mechanism gains.

#### 600 servers, 20,000 reads a second

Commit 82d3858, which does not pace requests. One run on 766 machines, at 22.7 GB/s, with 2 million entries and the same faults. 700 Sybils were in the membership, but not running.
The servers had been up for 84 s, and their caches were empty. The peer has no result at this size.

| Seconds | Warm | On time | Failed | One-shot | Plain |
|---|---|---|---|---|---|
| 0 to 30 | **70; 1,321** | **97.29%** | 0 | **123; 1,429** | **190; 2,455** |
| 30 to 90 | **45; 635** | **99.69%** | **4** | **112**; 783 | **161; 1,336** |
| 0 to 90 together | **53; 911** | | **4** of 1.8 million | **116; 966** | **170; 1,801** |
| 90 to 120, with the fastest tenth paused | **109; 2,862** | **90.13%** | **69** | **275; 5,150** | **263; 8,734** |

The 4 failed reads began in the last 10 s before the pause. Saves took 2,153; 7,955, and none failed. Up to 13 running, honest servers were unverified at once.

#### Overloads in namespaces

Commit 91df6af, with 60 servers in [namespaces](../docs/development/wide-area.md#namespaces) of one virtual machine with 32 vCPUs, which were over 90% busy. One run each of 30 to 60 s, with faults except in the overload.
All use seed 12, on which the scheduler was tuned, and the events start with filled caches. Separate machines give a higher p99.

| Case | Warm | Note |
|---|---|---|
| 1.5 times the rate, or 76% of the live links | 40; 780 | 99.91% on time, none failed |
| A crowd on a new 64 MiB file | 38; 584 | The crowd's p99 is 4.2 s. None failed |
| 137% of the links for 30 s | | **68 to 81%** of the capacity completes, against 85%. The p99 is **6.5 s** in the next 10 s, and then 562 ms. No server became unverified, no repair started and no save failed |

#### Other loads and events

Commit a335216, which does not pace requests. One run each, of 30 to 110 s, on 150 separate servers with faults.

| Case | Warm | Note |
|---|---|---|
| Uniform popularity | 55; 626 | |
| Ranges of 1 MiB | 63; 470 | |
| Every reader one-shot | One-shot 159; 1,755 | Some machines had no idle CPU |
| The servers of `asia` are paused | 63; 1,171 | None failed after the pause |
| `eu` is cut off for 65 s | 47; 1,030 over the run | 523 of 550,000 failed, unreachable files included. Repair copied 48 GB. The p99 was still **1.4 s** 20 s after the heal |

On 60 servers with 150 disk operations a second, empty page caches and no faults, warm reads took 60; 2,669. Servers did not yet report [a disk's queue](../docs/design/overload.md#the-disk).

Plan for a demand of at most half of the live links' capacity.

#### One machine

`make benchmark` before 39e945f, on a virtual machine with 32 vCPUs (AMD EPYC) on a shared host, over loopback. Two runs; a third, which the host starved, is in [the journal](baseline.md#3b09a2e-against-the-scheduler).
The peers are nginx 1.22.1 and Debian's rclone.

| Case | Target | Measured |
|---|---|---|
| 60 servers, 20,000 reads/s of 58 KiB, with faults: p99 | 5 ms | **6.1 and 14.3 ms**; none failed |
| CPU for each of those reads | | Server 395 to 399 µs, client 402 to 464 µs |
| `get` of 4 KiB to a disk, process start included | 50 ms | 20 and 22 ms |
| `get -r` of 10,000 files of 4 KiB to a disk | Twice as fast as rclone from nginx | **1.1 to 1.3 s** at ae0eded, against 1.5 s. Only `get` verifies and syncs |

| Reads per server CPU-second, on 2 cores | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| To a verifying client | 12,500 and 21,700 | 7,200 and 11,500 | 2,000 and 3,400 |
| To a plain client, verified by the server; one run | 17,500 | 7,700 | 1,100 |
| nginx | 40,900 and 49,100 | 26,000 and 30,200 | 4,700 and 6,200 |

A server hashes a file for a plain client. A server of the reference network answers 37 reads a second on average.
