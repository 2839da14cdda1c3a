# Checking regions and link rates

**Problem.** Readers choose mirrors by certified region and rate, which an operator can overstate.

Filling a 2,000 Mbit/s link for a second costs 250 MB, and most auditors have slower links. So an auditor times one 1 MiB piece, twice, which finds only gross overstatement.
That is at most 2 MiB for each new auditor of an honest server. A table of round trips between regions would have to be kept by the admins, so the medians of all measurements stand in for it.

Two runs of 24 servers on the emulated reference network, at full load and with a policy ten times as fast, on a shared machine. The values are those at the end of each run.

| Server | Corrected |
|---|---|
| Honest | 0 of 42 |
| 200 ms further away | 1 of 2. In the other run it fitted no region, which now makes the region unknown |
| 50 Mbit/s for long reads, claims 500 | 1 of 2, to 121 Mbit/s |
| 200 Mbit/s, claims 2,000 | 0 of 2 |

The rate check is weak. It needs three auditors that are near and four times as fast as the server, and by calculation a 50 Mbit/s server in `eu` or `us` has 2.7 on average.
With two, a tenth of lying operators could lower the rate of up to 15% of the servers that nobody confirms. Readers' own measurements bound the harm instead.

A test found one false alarm: 40 ms on the access link moved a server to the next region. The new region must now also be contradicted by few.
