# Equipment for the reference network

## Problem

Every read figure came from loopback or from tiny files, so none showed what distance and unequal links do. Separate machines are scarce:
a tenth of the reference network takes 134 vCPUs. The equipment had to spend little of their time on set-up, and to give one machine a usable approximation.

## Filling the archive

| Option | Result |
|---|---|
| Publish the files | Not tried. 2 million entries take 12 minutes at the measured 2,800 a second, and the average share of 1.4 GB takes 4 minutes on a 50 Mbit/s link |
| Each machine hashes every file to find its own | 120 GB take 155 CPU-seconds, on every machine |
| Hash once into a catalog of 13 MB; each machine writes its own objects, and a ledger with one certified epoch | **Chosen.** 14 s at a tenth scale, and 30 s with regional placement. 46 s on one core for a 500 Mbit/s server at 2 million entries |

The servers start together after a barrier. Otherwise the fast ones, which write the most, would be missing and cause repairs.

The few most popular files decide the offered load: by calculation, 24 MiB at rank 1 doubles it. Popularity is therefore redrawn until the mean read is within 5% of the target.
This leaves out the runs in which a very large file is the most popular. The crowd event covers that case.

## The peer

mirrorbits needs Redis, a GeoIP database that covers the private addresses, and an rsync or FTP scan of each mirror. It was not run. An nginx redirector applies
its rule, with perfect knowledge of the mirrors that are offline, which favors the peer.

## Baseline

A tenth scale on 77 virtual machines: 60 servers, 12,000 files, 2,000 reads/s or 50% of the live links, with faults and saves, for 90 s. Traffic passes through user-space tunnels
with an MTU of 60,000, over HTTP with BBR. One run each, with one trace (`--seed 12`). No answer was wrong. Latencies are p50; p99 in ms.

| | Warm | Warm, up to 256 KiB | Warm on time | Warm failed, of 172,187 | One-shot | Plain |
|---|---|---|---|---|---|---|
| Limit | 22; 216 | 21; 22 | | | 62; 205 | 42; 261 |
| 3b09a2e | 229; 6,775 | 168; 2,086 | 83.50% | 172 | 941; 4,714 | 254; 11,107 |
| The peer | 125; 1,281 | 114; 658 | 97.74% | 9 | 300; 2,178 | 292; 2,107 |
| 75a6df0, with the scheduler and regional placement | 50; 672 | 42; 208 | 99.67% | 0 | 176; 1,665 | 152; 1,225 |

With 3b09a2e, 57% of the reads left their region, 10 servers without a fault were unverified at once, and 13,299 repairs started. Its servers were the released program.
Its readers and cheats were built on a21aa05, which adds only the regrouped packages, the format gate and `DialContext`.

## Emulation

Network namespaces with netem would give real TCP, but a program outside them could not reach the mesh. A relay was chosen so that `mirrormesh get` and curl work unchanged.

The first relay had only delay and links. The guess was that an MTU of 60,000 hides slow start on the machines too. That was wrong: there, a new connection to nginx took 105 ms
longer than a used one for 600 KiB, of which 40 ms are two handshakes. A used connection carried 27 MB in 320 ms at best, or 2 MiB a round trip. The relay now has a window that starts
at 64 KiB, unless the receiver advertises more, and doubles up to 2 MiB.

The comparison is at 60 servers, a fifth of the rate, no faults, for 40 s: one run each, on a machine that others were loading. The window's two constants were taken from the same machines.

| p50; p99 in ms | Separate machines | Emulated | Emulated without the window |
|---|---|---|---|
| 3b09a2e, warm | 232; 3,557 | 231; 3,246 | 210; 1,822 |
| 3b09a2e, one-shot | 574; 2,620 | 539; 2,839 | 446; 1,811 |
| 3b09a2e, plain | 230; 3,014 | 236; 3,170 | 171; 1,652 |
| The peer, warm | 124; 615 | 117; 491 | 115; 439 |
| The peer, one-shot | 264; 794 | 268; 762 | 227; 631 |
| 75a6df0, warm | 48; **601** | 46; **180** | 47; 147 |
| 75a6df0, one-shot | 152; 330 | 129; 340 | 91; 426 |
| 75a6df0, plain | 133; 793 | 107; 885 | 68; 413 |

All figures agree within about a fifth, except the warm p99 of 75a6df0, which is the project's main figure. Its cause was not found. On the machines, warm reads of one 17 MiB file from lightly loaded fast
servers of the region took from 142 to over 1,300 ms. Untested guesses are BBR's rate estimate on connections that carried only small reads, and the server's pacing. So the emulation ranks designs, and only separate machines give a p99.

One relay process ran out of its 20,000 descriptors at 60 servers. There is now one for four servers, and they share the links' state in memory.
At the full rate the shared machine was 87% busy and the generator's own delay had a p99 of 605 ms, so `make benchmark` uses a fifth of it.
