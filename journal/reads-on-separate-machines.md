# Why separate machines give a higher p99

A model did this work. Pairs are p50; p99 in ms.

## The question

One host cannot answer this. With 60 servers at a fifth of the rate, separate machines gave a warm p99 of 601 and the emulation 180, for [a reason that was not found](wide-area-equipment.md#emulation).
In namespaces, one seed gave 364 on one host and 3,568 on another, and all machines share 32 nearly saturated cores.

1. What is the p99 of 60 servers when each has its own cores, and which part of it is due to the product, to slow machines and to the tunnels?
2. Do the commands for 600 machines work, with Sybils and the peer? A failed start at that size costs a quarter of the machine time.

The smallest mesh with a fast server in each region has 60 servers: 78 machines and 158 vCPUs.
