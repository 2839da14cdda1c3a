# Why the p99 in namespaces was unstable

A model did this work, and the tests. Pairs are p50; p99 of warm reads, in ms.

**Problem.** One seed gave 42; 364 on one machine and 130; 3,568 on another. At an MTU of 1,500 and the full rate, 3,302 of 17,691 reads failed.
[The earlier entry](data-set-round-figures.md) blamed the host. Nothing told the emulation's faults from the product's, so the emulation now counts its late and dropped packets.

## The emulation dropped packets that it had delayed

The first count at an MTU of 1,500 was 41% late, and 6.9% dropped at the receivers' links, which were nearly idle. Packets of two backbones reached a link out of order
when one goroutine lagged. The older packet then seemed to wait for the whole lag, which exceeded the buffer of 25 ms. So any lack of CPU became packet loss, and retransmissions took more CPU.
A link now compares with its latest arrival (8e8f547f), which left 0.01%. The emulation also runs at a higher priority than the machines (c2c25c3b).

## Servers lowered their own rate step by step

The run still collapsed, with 1,150 failed reads. Servers of `eu` reported waits of 3 s while they used 10 to 15% of their links, and still did when round trips were back at 100 ms.
With every packet delayed, the [capacity estimate](../docs/design/overload.md#the-rate) took the current delivery for the link, and paced at half of it.
Readers left, the delivery fell, and that became the next estimate. A server that is short of CPU, or behind a congested path, does the same on a real network.

A queue on a server's own link keeps that link at its capacity, however slowly the server paces. So two saturated samples below 75% of the estimate now end it (f3af6c05).
In `TestDelayThatPacingDoesNotRemoveKeepsTheRate`, 12% of the demand was delivered before, and over 80% is now.

## Result

`MTU=60000 taskset -c 0-N benchmarks/wide-area-namespaces.sh --seed 7312 --duration 20s`: 60 servers on an otherwise idle virtual machine, the commits alternating, one run of each.
The three changes were timed only together.

| vCPUs | 242c180e | Failed | Bytes sent | f3af6c05 | Failed | Bytes sent | Late packets |
|---|---|---|---|---|---|---|---|
| 32 | 828; 19,473 | 1 | 1.535 | 41; 433 | 0 | 1.086 | 0.5% |
| 14 | 963; 11,400 | 0 | 1.518 | 81; 895 | 0 | 1.091 | 2.8% |
| 10 | 12,036; failed | 3,836 | 2.209 | 4,012; 23,287 | 132 | 1.139 | 7.3% |

In the first row the vCPUs waited 139 and 27 s for the host, and in the second 0.3 and 23 s. So the host only triggered the collapse.
The surplus bytes were mostly TCP's: readers received only 1.07 to 1.09 for each byte. Ten vCPUs cannot carry the load.

**Wrong guesses.** That hedges made the feedback loop: the budget held. That BBR caused slow connections: CUBIC gave the same p99, in namespaces and on separate machines.

**Not shown.** The full rate at an MTU of 1,500 has not passed. Its only run with both fixes was on a saturated host, with 39% late packets, and failed 2,361 reads.
That run preceded [the reader's own congestion control](congested-reader.md).
