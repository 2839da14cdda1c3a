# Paced requests, yielding reads and slow start

**Problem.** On 150 separate servers, a335216 had a warm p99 of 545 to 638 ms, 4.2 s at 70% of the links, and 2.0 s at an MTU of 1,500. In an overload, reads waited over 20 s and then failed.
Neither the simulator nor the relay showed these, so `wide-area namespaces` was built. With it, 39e945f gave 37; 436 ms on seed 12, where separate machines had given 38; 457.

Pairs are p50; p99 in ms, on 60 servers in namespaces, one run each of 30 to 60 s. Other work shared the machine: the same build gave 45; 545 without real-time priority.
Differences below a fifth are within that noise. A temporary trace of every request found the causes.

## Causes

- A piece held its share of the reader's 4 MiB window until it arrived. Large reads ran at about 70 MB/s.
- A refused piece held its share too, and queues at the servers lowered the estimate of the reader's own link. So small reads waited 12 s inside the reader.
- Servers ranked all full pieces alike, so a 2 MiB read waited behind a 27 MiB one.
- The prediction assumed a TCP window of 512 KiB. At an MTU of 1,500 a new connection to another region takes 9 round trips for a piece.

## Options

| Change | Alone | Kept |
|---|---|---|
| A share expires after 25 ms | Simulated p99 413 to 379, mean of 5 seeds | Yes, to a third |
| A piece yields by its read's size | Simulated 376 to 382: no gain in the steady state. Not separated from the others in the events | Yes |
| Slow start in the prediction, with a cache as a detour | MTU 1,500 over HTTPS: 105; 1,057 to 90; 448, with the expiry. The peer: 210; 786 | Yes |
| That detour for any holder, assuming half hits; assuming none | 44; 781 and 42; 556, with 1.14 and 1.12 bytes sent for each delivered. It loads two links of a full region | No: only for holders of other regions |
| The delay of other readers in the cost | At 72% of the links: warm 393 to 402, above 4 MiB 3,126 to 2,103, plain 1,737 to 1,404. Without its cap, the burst test failed | Yes, at half weight |
| Pieces with time to spare go to idle servers anywhere | 402 to 505, and 18% of the reads left their region | No |
| A hedge costs less the longer a server is silent | Simulated one-shot 672 to 617, but it hedged every piece on a slow link | No; 98bc54b has it |
| A copy count in every lookup | Not measured alone | Yes |
| Caching after 2.5 reads instead of 8; four times the copies | Simulated 330 to 328 and 332 | No |

The simulator hardly separated the options that the namespaces did. Pinning the processes to 16 cores at real-time priority gave 648 to 813 ms for every variant,
with a generator delay of 50 to 119 ms. Those three runs measured the machine.

## Separate machines, and a bug

98bc54b on 150 servers, 60 s each, cold clients included:

| Seed | Warm | On time | Failed | One-shot | Plain | Sent |
|---|---|---|---|---|---|---|
| 8201 | 47; 480 | 99.82% | 0 | 110; 621 | 163; 1,318 | 1.108 |
| 8202 | 43; 562 | 99.65% | 0 | 108; 1,051 | 150; 1,541 | 1.106 |
| 8203 | 42; 2,028 | 98.3% | 71 | 105; 3,681 | 151; 11,334 | 1.171, with the next row |
| 8203, 20 s more without the fastest tenth | 70; 6,313 | 94.97% | 18 | 226; 9,952 | 205; 18,286 | |

In seed 8203 a tenth of the reads in `asia` slowed down more and more, from all servers, plain ones too. That fits a congestion collapse on one of its 8 reader machines, which is inferred.

A failing test then showed that the segment size was read from a wrapper of the socket, and was always unknown. So all runs above assumed a window of 14 KB where it was 600 KB.
Readers requested a dozen pieces at once, up to 128 MiB in all, and used the detour too often. 91df6af reads the size, and bounds near requests to three windows.
**That this ends the collapse is not shown:** 91df6af has not run at that size on separate machines.

## Events before that fix

39e945f ran without real-time priority here, on a saturated machine, so its column is too pessimistic.

| | 39e945f | The changes together |
|---|---|---|
| Crowd on 64 MiB: its p99, failures; other readers' p99 | 12,620, 5; 2,111 | 6,096, 0; 972 |
| 137% of the links: completed; p99 up to 256 KiB | 40 to 51%; 27,188 | 74 to 81%; 391 |
| The fastest tenth lost: worst 10 s, failures | 1,197, 1 | 1,352, 0 |
| `eu` cut off for 110 s | Not run | 31; 328, no failed read, 24 GB repaired |

## After it

[docs/development/performance.md](../docs/development/performance.md) has 91df6af in namespaces. On seed 12 the fix took the p99 from about 400 to 342 ms, and the bytes sent from 1.08 to 1.054.

Its first run at an MTU of 1,500, directly after a run of all tests, failed 37% of the reads at 5% of the links. Handshakes inside a region rose from 43 to 600 ms, more than the links' buffers hold,
so the emulation itself lagged. Servers then answered "link is busy" on idle links. That fits the capacity estimate taking a slow path for a slow link, and is not confirmed. Both runs are reported.
