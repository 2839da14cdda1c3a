# Figures of the data-set changes

A model ran these. Pairs are p50; p99 in ms. One virtual machine with 32 vCPUs, the commits alternating. "Old" is 35d5ed01: e4dcea33 with the data-set equipment.
[Performance](../docs/development/performance.md) has the commands and the current figures.

## Reads, old against 0a1a35b0

**Questions.** Did the changes slow the reference reads? Does HTTPS at an MTU of 1,500 [collapse](read-tail.md#bursts-and-the-collapse-over-https) on an idle machine too?
Each run did the 60 servers for 30 s, and then the HTTPS case. No answer was wrong.

| 60 servers | Warm | One-shot | Plain | Failed | Marked | Bytes sent | Saves | Repairs | vCPU wait, s |
|---|---|---|---|---|---|---|---|---|---|
| 7311 old | 88; 3,823 | 175; 5,381 | 237; 19,071 | 1 | 0 | 1.164 | 5,385; 7,338 | 0 | 58 |
| 7311 new | 51; 460 | 127; 736 | 161; 1,267 | 0 | 0 | 1.073 | 4,847; 5,838 | 0 | 96 |
| 7312 old | 988; 23,158 | 994; 19,921 | 7,016; failed | 205 | 3,888 | 1.493 | 8,219; 19,392 | 0 | 135 |
| 7312 new | 130; 3,568 | 263; 6,063 | 407; 19,400 | 2 | 6 | 1.253 | 5,103; 7,818 | 0 | 109 |
| 7313 old | 3,314; failed | 1,631; 22,302 | 16,885; failed | 2,147 | 6,049 | 1.764 | 54 of 60 failed | 5 | 318 |
| 7313 new | 122; 4,269 | 233; 8,262 | 341; 21,388 | 2 | 1 | 1.203 | 5,407; 14,532 | 11, 0.2 MB | 106 |

Both commits were far slower than in the earlier runs below, so the likely cause is a host that was short of CPU. That was only the trigger: [the emulation then dropped packets, and servers lowered their own rates](unstable-p99.md).
The new commit was faster for each seed, but twice it also waited less for the host. These runs show no regression, and they do not measure a gain.

| HTTPS, 28 servers | Warm | One-shot | Plain | Bytes sent | Saves | Repairs |
|---|---|---|---|---|---|---|
| 7311 old | 41; 646 | 238; 1,161 | 180; 1,149 | 1.075 | 4,463; 4,967 | 1 |
| 7311 new | 42; 616 | 242; 595 | 178; 540 | 1.097 | 4,215; 5,269 | 1 |
| 7312 old | 47; 1,099 | 246; 1,470 | 194; 1,780 | 1.111 | 4,841; 5,357 | 0 |
| 7312 new | 48; 1,002 | 245; 1,494 | 203; 1,627 | 1.131 | 4,916; 5,916 | 0 |
| 7313 old | 45; 1,207 | 240; 1,550 | 192; 1,453 | 1.135 | 5,042; 6,042 | 0 |
| 7313 new | 51; 1,942 | 250; 2,793 | 196; 4,217 | 1.179 | 4,966; 6,475 | 0 |

No run collapsed, and no read failed. The new commit's tail is worse for seed 7313, and it sends 2 to 4% more bytes for every seed.

## `get -r` from `eu`, in seconds

| | `large` | `mixed` | `chunks` |
|---|---|---|---|
| e4dcea33, seeds 8301 to 8303 | 7.64, 5.39, 6.93 | 5.33, 2.98, 3.09 | 4.64, 4.10, 4.47 |
| eef168b6, the same seeds | 3.50, 3.78, 3.82 | 3.11, 1.83, 1.81 | 1.36, 1.54, 1.31 |
| 92286dea, an earlier design | 8.92, 3.60, 3.74 | 2.81, 2.89, 2.47 | 1.87, 2.22, 1.89 |

[Bulk downloads](bulk-downloads.md), [relayed uploads](upload-relay.md) and [batch windows](batch-windows.md) have their other runs.

## Earlier runs on 60 servers

### The tail: 60 servers in namespaces

One virtual machine with 32 vCPUs, about 70% busy. `MTU=60000 benchmarks/wide-area-namespaces.sh --seed N --duration 70s --event lose-fastest --event-start 60s`
is the same load. The first rows are the 60 s before that event, in which no read failed. "Before" is ad550677, and "now" is 73cab0b9, both before their last rebase.

| | Target | Before, seed 102 | Now, seed 102 | Now, seed 101 |
|---|---|---|---|---|
| Warm | 30; 300 | **35; 359** | **33; 325** | **32**; 265 |
| One-shot | 100; 600 | 98; **635** | 93; 523 | 92; 384 |
| Plain | 100; 600 | **135; 770** | **128**; 560 | **129; 672** |
| Warm, the 10 s after the loss | Twice the p99 | 58; **1,449** | 49; **1,338** | 51; **1,164** |
| Failed in those 10 s, unreachable files included | | 8 | 2 | 5 |
| Bytes sent for each one delivered, over the 70 s | 1.05 | **1.083** | **1.107** | **1.075** |

[The journal](read-tail.md) has the causes, and smaller runs with slow disks, a burst and HTTPS.

### Format 4: 60 servers in namespaces

One virtual machine with 32 vCPUs, and three runs of each commit, alternating. Format 4 is b0c85136, and 89f533cb in the rows "Restart".

| | Target | 29ef398 | Format 4 |
|---|---|---|---|
| One-shot | 100; 700 | **329; 1,025**, **326; 1,312**, **239; 1,316** | 94; 441, 98; 447, 94; 671 |
| Warm | 40; 500 | 36; 378, 33; 327, 33; 374 | 36; 321, 33; 296, 33; 331 |
| Plain | 100; 800 | **140**; 709, **139**; 589, **134**; 693 | **136**; 657, **140**; 636, **134**; 723 |
| Marked answers of 120,000 | 12 | | 0, 0, 0 |
| A save beside those readers, p50 | 5,000 | 1,055, 1,043, 709 | 4,980, 4,658, 4,546 |
| Restart: p99 of seconds 5 to 15 | 1,000 | **21,933**, **19,643**, **9,106** | 306, 259, 291 |
| Restart: failed reads of 10,000 in those seconds | | 84, 43, 34 | 21, 10, 10 |
| Bulk restart: failed reads of 60,000 | 500 | **11,062**, **3,515**, **8,403** | 0, **564**, 0 |
| Bulk restart: seconds from the quorum's start to the next epoch | 5 | **18.1**, **14.8**, **17.7** | **9.6**, **11.4**, **10.4** |
| Bulk restart: seconds to the end of the publish | | 25.7, 21.4, 24.1 | 23.0, 30.8, 27.5 |

| Server CPU; the target is below 420af68 | 420af68 | Format 4 |
|---|---|---|
| 68 voters: µs for each warm read, idle work included | 1,183, 1,097, 1,133 | **1,371**, **1,573**, **1,483** |
| 68 voters: cores while idle | 0.94, 0.81, 0.84 | 1.26, 1.46, 1.23 |
| 17 voters: µs for each warm read, idle work included | 462, 444, 449 | **486**, **550**, **494** |
| 17 voters: cores while idle | 0.15, 0.14, 0.14 | 0.18, 0.21, 0.18 |

- The first rows are `MTU=60000 benchmarks/wide-area-namespaces.sh --seed N --duration 60s`, with seeds 1 to 3, in [namespaces](../docs/development/wide-area.md#namespaces). No read failed. A save includes its [wait](../docs/design/freshness.md#the-wait-of-a-command).
- "Restart" uses `--duration 50s --rate 0.5 --event kill-all --event-start 15s --event-duration 10s` instead, which kills every server for 10 s.
- "Bulk restart" saturates 4 vCPUs with `mirrormesh-testnet up --operators 34 --servers 60` and `scale sustain --rate 2000`. During a `scale populate --files 7500`, `fault kill` and `fault start` stop every server for 5 s.
- Server CPU is the sum of `process_cpu_seconds_total` during `scale sustain --rate 1000 --duration 15s` and the 3 s before it, with two servers for each voter, on 12 vCPUs. Both sizes and the bulk restart ran at once, on separate vCPUs.

[The journal](reads-after-a-restart-of-all.md) has the trace of a restart.

### Before format 4

| Commit | Case | Result |
|---|---|---|
| 91df6af | The reference rate | Warm 36; 342, one-shot 78; 535, plain 130; 630 |
| 91df6af | The fastest tenth is paused | 34; 678 over the run, and a p99 of 1,008 in the worst 10 s |
| 91df6af | HTTPS at an MTU of 1,500, a tenth of the rate, 60% new readers | Warm 106; 456, one-shot 168; 486, plain 168; 496. The peer: 210; 786, and 413; 1,082 for new readers |
| 91df6af | The same, while the emulated handshakes slowed from 43 to 600 ms | A median of 3,648, and 37% failed |
| a335216 | 150 separate servers are killed for 20 s | The p99 is steady 35 s after the restart |

## `get -r` from `eu` on the last code

Seconds on the idle machine, three alternating runs of each pair of commits. The third seed of `mixed` is slower than before, which was not diagnosed.

| | `large` | `mixed` | `chunks` |
|---|---|---|---|
| e4dcea33, seeds 7421 to 7423 | 5.43, 4.94, 6.91 | 3.02, 3.63, 3.11 | 4.10, 4.12, 4.60 |
| 24596597, the same seeds | 3.78, 3.35, 5.61 | 2.39, 1.74, 3.43 | 1.62, 1.40, 2.24 |
| Unchanged: e4dcea33 | 1.28 to 1.42 | 0.39 to 0.68 | 1.04 to 1.29 |
| Unchanged: 24596597 | 0.12 to 0.21 | 0.14 to 0.25 | 0.34 to 0.36 |
| eef168b6, seeds 8301 to 8303 | 3.50, 3.78, 3.82 | 3.11, 1.83, 1.81 | 1.36, 1.54, 1.31 |

`large` now takes 7.6 to 8.9 CPU-s and 184 to 266 MiB, against 3.3 to 4.8 CPU-s and 66 to 79 MiB.
