# The receive window

## Problem

The scheduler's first run on separate machines (a tenth scale, full load and faults) gave a warm p99 of 672 ms and a one-shot p50 of 176 ms. The simulator
had said about 300 and 97. Latency grew with the logarithm of the size even on an idle mesh. I had assumed that an MTU of 60,000, with its initial
congestion window of 600 KB, hides every window. It does not hide the receiver's, which starts at 64 KiB.

## Measurement

Bare TCP between three machines, Linux 7.3, MTU 60,000, the median of 3 connections. Milliseconds from the request to the last byte, at a round trip of 100 ms.

| Sender | Receiver | 256 KiB, new | 1 MiB, new | Third 1 MiB | 1 MiB after 0.7 s idle | 1 MiB after four of 20 KiB |
|---|---|---|---|---|---|---|
| BBR | default | 405 | 614 | 156 | 150 | 538 |
| BBR | `SO_RCVBUF` 2 MiB | **103** | **220** | 150 | 149 | **207** |
| BBR, `SO_SNDBUF` 2 MiB | default | 406 | 615 | 161 | 153 | 541 |
| CUBIC | default | 405 | 610 | 112 | 209 | 718 |
| CUBIC | `SO_RCVBUF` 2 MiB | 104 | 207 | 111 | 207 | 209 |

At 20 ms the ratios were the same. `TCP_NOTSENT_LOWAT` of 128 KiB changed nothing.

## Decision

Readers set `SO_RCVBUF` before they connect. That turns the kernel's tuning off, which is harmless because no response exceeds 1 MiB, but only if the
kernel grants the size. Where `net.core.rmem_max` is lower they leave the default. Neither congestion control wins: CUBIC is faster on a busy connection and
slower on an idle one, and a reader's connections are mostly idle. Servers keep the system's choice.

At an MTU of 1,500 the congestion window starts at 14 KB and is the tighter limit, so expect much less from this there.

## The bytes of one round trip

With open windows, every piece of a large read arrives at once. At quarter scale, on a seed whose 44 MiB file was 34% of the bytes, servers retransmitted 6 to 12%
of their segments, and the warm p99 was 1,177 ms. Runs of 30 s on that seed, without cheats, one each:

| A reader's admission window | p50; p99, ms | Sent for each byte delivered |
|---|---|---|
| 128 MiB | 46; 818 | 1.088 |
| 12 MiB, with cold caches | 57; 797 | |
| 6 MiB | 40; 633 | 1.042 |
| 6 MiB, with a request's share lowered by its round trip | 39; 645 | 1.045 |
| 4 MiB, likewise (chosen) | 37; 644 | 1.032 |

A fixed 6 MiB would limit a reader 200 ms from its servers to 250 Mbit/s, which the weighting avoids.
