# Why separate machines give a higher p99

A model did this work. Pairs are p50; p99 in ms.

## The question

One host cannot answer this. With 60 servers at a fifth of the rate, separate machines gave a warm p99 of 601 and the emulation 180, for [a reason that was not found](wide-area-equipment.md#emulation).
In namespaces, one seed gave 364 on one host and 3,568 on another, and all machines share 32 nearly saturated cores.

1. What is the p99 of 60 servers when each has its own cores, and which part of it is due to the product, to slow machines and to the tunnels?
2. Do the commands for 600 machines work, with Sybils and the peer? A failed start at that size costs a quarter of the machine time.

The smallest mesh with a fast server in each region has 60 servers: 78 machines and 158 vCPUs.

## The runs

Commit 62632870, seed 9101, 60 servers, 70 Sybils and 200,000 entries, at the full rate with faults, MTU 60,000, HTTP. No answer was wrong, and no read of the mesh failed.

| Run | Warm | One-shot | Plain |
|---|---|---|---|
| Limit | 22; 163 | 62; 281 | 42; 176 |
| 60 s, BBR, Sybils withhold gossip | 58; 833 | 121; 1,242 | 175; 1,945 |
| 20 s after a restart, BBR, honest Sybils, twice | 61; 923 and 63; 969 | 120; 1,272 and 121; 1,379 | 175; 2,987 and 189; 2,222 |
| The same with CUBIC, alternating | 71; 963 and 70; 961 | 130; 1,163 and 128; 1,673 | 196; 1,602 and 187; 2,428 |
| The peer, 30 s | 152; failed | 346; failed | 337; failed |

The peer failed 1.2% of its reads, all in `oc`, whose only fast mirror was offline. That says little about the peer at full size.

## The answer: stolen CPU time

The report now shows each machine's time. The hypervisor withheld 18% of the readers' CPU time and 11 to 12% of the fast servers', although they were idle for half of it.
Single machines lost 30 to 56%. Which ones changed from run to run, and the slowest reads followed them:

| In the 60 s run | Stolen | Share of the reads | Share of the slowest 1% | Warm |
|---|---|---|---|---|
| The worst reader | 37% | 6.7% | 31% | 73; 2,677 |
| The best reader, in the same region | | 6.7% | | 38; 359 |
| The worst server | 33% | 5.1% | 16% | |
| All but five readers and two servers | | 65% | | 49; 526 |

The last row also drops `oc`, which had no fast server, so it overstates the effect. Between 20 and 25 s, the worst reader's reads took up to 7 s from many different servers.
That stolen time delays reads is inferred from this correlation; no run had dedicated cores. Kernel time, which includes the tunnels, was three times the user time.

**Wrong guess:** BBR's rate estimate. CUBIC has the same p99 and a higher median. Retransmissions were 0.08% of a fast server's segments.

The product's own part, from the pieces of the slow reads on undisturbed machines:

- 55 to 81% of the warm reads made a separate lookup first, which is 23 of the 68 ms of the fastest 90%.
- A paused server was awaited for 1,026 ms and a trickling one for 746 ms before another was asked.
- A cache's fetch took 400 to 900 ms behind a reported wait of 40 ms.
- A cold read from another region costs three of its round trips.

## What broke in the equipment

- All Sybils of one machine had the same ports, so running Sybils had never worked across machines.
- That machine's failure did not reach the others, and each later barrier waited for it again. The first attempt cost 10 minutes and measured nothing.

## The question for 150 servers

At [400 servers](where-the-time-goes.md), a few reader machines that lost half of their CPU time decided the p99. Each carried 160 MB/s for nine clients, through a tunnel.
One host has no stolen time of that kind, so it cannot answer these:

1. Does the p99 follow the load of a reader machine? The same mesh and seed run with 40 and with 80 of them.
2. Does a new admission window help the starved ones? Old and new clients alternate on the same machines.

A quarter of the network is the smallest with two fast servers in each region. The answers decide the equipment of the run at full size.

## The load of a reader machine

Commit b01715cf, 150 servers, 5,000 reads/s with faults, 40 s a run, and readers with 4 vCPUs. Each mesh's first run began with empty caches. No answer was wrong, and no read of the mesh failed.

| Reader machines | Seed | Warm | One-shot | Plain | Readers' stolen time | The two worst readers' share of the slowest 1% |
|---|---|---|---|---|---|---|
| 80, at 70 MB/s each | 10101 | 32; 395 | 90; 523 | 145; 716 | 6% | 6% |
| | 10102 | 36; 332 | 94; 465 | 159; 727 | 7% | |
| The peer on those, 30 s; 2 reads failed | 10101 | 133; 1,178 | 293; 1,548 | 292; 1,733 | 6% | |
| 40 of the same machines, at 140 MB/s | 10101 | 40; 993 | 106; 846 | 172; 1,642 | 11% | 69% |
| | 10102 | 45; 2,673 | 106; 948 | 175; 1,797 | 13% | 96% |

So the p99 follows the load of the reader machines. One of the 80 also lost 50% of its CPU time, and had only 3% of the slowest reads.
The servers do the same work in both cases, and the number of clients is the same. The peer did not run with 40.

With 40, the starved readers were still idle for 18 to 34% of the time, while their small reads waited 4.7 s in the admission window. That part is the client's fault.
With 80, three quarters of the slowest 1% were files above 4 MiB. They spent 300 of 660 ms in the window, and 127 on pieces from another region.

## The new window on starved readers

The same size on other machines, with 40 readers, 35 s a run, and the two commits alternating. Every server restarted between runs. No answer was wrong.
2c4ae7fb has the window that follows goodput, the suspects and the split distant pieces, so this does not measure one change alone.

| Seed | Commit | Readers' stolen time | Warm | Up to 256 KiB: p99 | Without starved readers: p99 | Failed | Plain p99 | Repairs |
|---|---|---|---|---|---|---|---|---|
| 10201 | b01715cf | 14% | 42; 1,481 | | 505 | 0 | 2,086 | 216 |
| | 2c4ae7fb | 26% | 60; 2,138 | | 519 | 6 | 5,809 | 0 |
| 10202 | b01715cf | 22% | 54; 2,988 | 2,103 | 610 | 0 | 4,105 | 3 |
| | 2c4ae7fb | 23% | 53; 2,602 | 1,251 | 470 | 9 | 7,794 | 0 |
| 10203 | b01715cf | 22% | 46; 2,405 | 1,777 | 425 | 1 | 2,964 | 0 |
| | 2c4ae7fb | 20% | 43; 1,441 | 658 | 477 | 0 | 2,784 | 0 |
| | The peer, 30 s | 21% | 162; 1,442 | 677 | 1,377 | 0 | 1,999 | |

Small reads no longer wait in the window, and the two pairs with equal stolen time have a lower p99. But 15 reads failed, against 1, and plain readers on the same machines became slower.
The larger window moves the queue from the client into the machine.

A starved machine obtained about one core in all: 5 to 7% of its four in user time, and 15 to 22% in the kernel. That is close to what 140 MB/s costs.
The peer's readers use 2 to 3% in user time and receive 4% fewer bytes, and those with 54 and 60% of stolen time were hardly slower than the rest.
So no window gives 500 ms on such a machine. It needs less CPU time for each byte, or fewer bytes.
