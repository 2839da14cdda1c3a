# The figures of 9d1407e5, against 242c180e

A model ran these. Pairs are p50; p99 in ms. One virtual machine with 32 vCPUs, the commits alternating. No answer was wrong.
The emulation changed between the commits, so the newer `wide-area namespaces` ran the reads of both, each with its own servers and readers.
[Performance](../docs/development/performance.md) has the commands. The figures that these replace are in [the earlier entry](data-set-round-figures.md).
*Wait* is the time in seconds that the vCPUs waited for the host, including set-up. *Late* is the share of packets that the emulation delayed by over 5 ms.

## 60 servers, the first 60 s

No read failed in the 70 s, no answer was marked and no save failed.

| Seed | Commit | Warm | One-shot | Plain | Bytes sent | Emergency repairs | Saves | CPU | Wait | Late |
|---|---|---|---|---|---|---|---|---|---|---|
| 9611 | 242c180e | 40; 373 | 102; 556 | 141; 634 | 1.063 | 2, 2 MB | 4,923; 5,947 | 74% | 468 | 3.86% |
| 9611 | fea6eb81 | 30; 261 | 84; 386 | 126; 420 | 1.048 | 0 | 4,629; 11,619 | 66% | 98 | 0.10% |
| 9612 | 242c180e | 38; 329 | 109; 529 | 148; 612 | 1.071 | 329, 530 MB | 4,407; 9,489 | 62% | 121 | 0.29% |
| 9612 | fea6eb81 | 31; 305 | 93; 528 | 142; 564 | 1.059 | 742, 1,075 MB | 4,575; 10,173 | 57% | 15 | 0.01% |
| 9613 | 242c180e | 32; 215 | 90; 387 | 127; 421 | 1.070 | 8, 18 MB | 4,598; 11,576 | 61% | 46 | 0.03% |
| 9613 | fea6eb81 | 28; 208 | 82; 331 | 129; 405 | 1.050 | 0 | 4,888; 7,395 | 57% | 13 | 0.02% |

| The 10 s after the loss, seeds 9611 to 9613 | Warm | One-shot | Plain |
|---|---|---|---|
| 242c180e | 72; 911, 42; 843, 39; 669 | 192; 1,688, 155; 1,463, 139; 1,769 | 188; 1,235, 151; 672, 145; 952 |
| fea6eb81 | 33; 638, 38; 685, 35; 607 | 112; 1,174, 138; 1,632, 133; 1,285 | 115; 497, 149; 564, 140; 935 |

The old commit waited longer for the host in every pair, so these runs overstate the gain. In the quietest pair, the warm p99 differs by 3%.
Seed 9612 started twice as many repairs with the new commit, which was not diagnosed. The bytes, repairs, saves and CPU are of all 70 s.

## HTTPS, 28 servers

No read failed and no repair started. The wait of 9d1407e5 includes the peer and the restart.

| Seed | Commit | Warm | One-shot | Plain | Bytes sent | Saves | CPU | Wait | Late |
|---|---|---|---|---|---|---|---|---|---|
| 9621 | 242c180e | 36; 324 | 216; 428 | 176; 405 | 1.062 | 4,880; 5,789 | 26% | 2 | 0.68% |
| 9621 | 9d1407e5 | 28; 327 | 188; 434 | 181; 428 | 1.040 | 4,975; 5,976 | 26% | 28 | 0.59% |
| 9621 | The peer | 116; 1,088 | 423; 2,025 | 447; 2,166 | 1.050 | | | | |
| 9622 | 242c180e | 38; 892 | 229; 1,434 | 165; 1,765 | 1.111 | 4,798; 5,332 | 28% | 2 | 0.18% |
| 9622 | 9d1407e5 | 30; 451 | 183; 552 | 163; 1,760 | 1.062 | 4,843; 5,851 | 26% | 4 | 0.40% |
| 9622 | The peer | 115; 1,074 | 411; 1,803 | 432; 3,352 | 1.051 | | | | |
| 9623 | 242c180e | 37; 529 | 185; 686 | 164; 735 | 1.073 | 4,898; 6,401 | 23% | 1 | 3.97% |
| 9623 | 9d1407e5 | 27; 372 | 171; 509 | 161; 1,159 | 1.045 | 4,902; 5,407 | 24% | 11 | 0.57% |
| 9623 | The peer | 115; 1,142 | 424; 1,851 | 412; 1,749 | 1.046 | | | | |

The plain p99 is worse for two seeds. It is the second slowest of about 190 reads.

## The restart

Only 9d1407e5 ran. The rows are all kinds of reads, and every failure after second 5 is a plain read.

| Seed | Seconds 5 to 15 | Failed | Seconds 15 to 25 | Failed | Marked warm answers | Saves | Routine repairs |
|---|---|---|---|---|---|---|---|
| 9631 | 38; 341 | 16 | 33; 274 | 0 | 3,775 | 4,844; 20,890 | 0 |
| 9632 | 34; 354 | 15 | 31; 310 | 0 | 3,787 | 5,172; 18,684 | 0 |
| 9633 | 30; 249 | 9 | 28; 214 | 0 | 3,831 | 4,791; 18,781 | 18 |

## `get -r` from `eu`, in seconds

| `FILE_SEED` 9301 to 9303 | `large` | `mixed` | `chunks` |
|---|---|---|---|
| 242c180e | 4.84, 3.17, 3.14 | 1.86, 2.01, 2.34 | 1.50, 1.16, 1.66 |
| f6f146a1 | 4.10, 3.15, 3.29 | 2.10, 1.86, 2.03 | 1.23, 1.43, 1.68 |

The ranges overlap, so this shows no change. `publish` was not measured again.
