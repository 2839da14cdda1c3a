# Parked reads

**Problem.** While no server answered, each read polled its own job, looked up mirrors and searched all servers. That took two of four CPUs from the servers that were starting, and the first to return got every waiting read at once.
On a starved machine it never ended: 22% of the reader's profile was the garbage collector, walking the list of the goroutines that waited for one mutex. A model did this work.

**Design.** One lookup and one piece search and probe. The other jobs are [parked](../docs/design/reads.md#outages) in a queue for each of their servers.

| 2,000 or 3,000 reads, in virtual time | Polls, before; after | Lookups and searches, before; after | Requests at one server |
|---|---|---|---|
| Every server refuses connections | 18,370; under 6,000 | 4,000; under 100 | |
| Every server is starting | 118,000; under 6,000 | 4,000; under 100 | |
| The servers return within 2 s | 75,176; 9,158 | 6,003; 161 | 581; 85 |

60 servers with 34 voters, 2,000 reads a second and a bulk publish, on 4 cores of a quiet machine with 32. All servers are killed for 5 s. Three alternating runs, in seconds from the return of the restart command:

| | 431d09f3 | c83263df | Target |
|---|---|---|---|
| Failed reads after the restart, of 50,000 | 0, 1,002, 0 | 1, 0, 0 | 500 |
| The next epoch | 12.4, 17.0, 10.6 | **8.7, 10.8, 8.7** | 5 |
| The median read is under 100 ms again | 6.9, 15.1, 7.0 | 4.1, 6.0, 4.1 | |
| The publish ends | 22.6, 27.5, 19.4 | 17.5, 19.8, 17.5 | |
| The readers' CPU-seconds during the outage | 9.0, 9.9, 9.2 | 2.8, 2.8, 3.0 | |
| Failed reads that began during the outage, of 11,000 | 4,037, 7,644, 4,388 | **9,073, 9,370, 8,976** | |

**Cost.** The last row. A read fails once every server has refused since it began, as before. The overloaded reader was so late with that verdict that half of those reads outlasted the outage.

| Option | Why it was not built |
|---|---|
| One gate before all reads, which the first answer opens | Servers return over seconds, so most reads would then search among the first few |
| A fixed number of searches, with or without an outage | In a partition, reads that only a search can serve would wait behind each other |
| Reads wait for 10 s instead of failing | The backlog then doubles the recovery, and a mesh that is down gives no prompt error |

## On 600 servers

With that design, a power loss during a bulk load left a p99 of **7.8 s** in seconds 5 to 15 after the restart, against a target of 1 s. 90% of the servers answered at 3.5 s, but the readers' machines were saturated until second 14.

**Wrong guess:** that stale connections kept jobs from parking. The pool dials again by itself. One client against 600 servers in memory, in virtual time, showed three other ways around the parking:

| Cause | Change |
|---|---|
| A reader finds few of 600 servers down in advance, and asks suspects all at once. Such a job had no candidate left while its requests ran, and began a lookup and a search | It waits for those requests, and can park in any stage before the search |
| A lookup whose random server was down began with all 600 as candidates, of which some always seemed up | It begins with that server, and parks |
| Each renewal of the certificate asked all 600 | It leaves those that are down to the prober, except the seeds |

| The 8 s from the kill, 625 reads a second, one run each | Before | With the first two | With all three |
|---|---|---|---|
| CPU time with the servers', in multiples of a steady second of that run | 35 | 20 | 13 |
| Lookups that reached a server | 1,100 | 149 | 210 |
| Dials | 10,137 | 9,677 | 8,770 |

**This was not run on 600 real servers.** Nor was it timed on the quiet machine. With 60 servers on 4 contended cores, three runs failed 417, 1,477 and 2,093 reads, and two of the commit before it 1 and 18,819. Those decide nothing, but show that a starved reader still misses the 500.
The remaining dials are 500 probes a second, and one connection for about every second read of the backlog.
A recovery now also ends after 10 s, since some server of a large mesh returns in any 2 s. A search of few servers, as that of a repair beyond its budget, ends no other read.

## What stands in the way of 5 s

The servers now get 3.3 of the 4 cores, and use them for the whole 9 s. Half of them answer readers at 2.6 s, and 90% at 5 s. No part of that work is large, in a profile from a loaded machine:

| Work | Share of the servers' CPU time |
|---|---|
| Peer handshakes | 15% |
| Serving the backlog and the probes | 15% |
| Garbage collection and stack growth | 14% |
| The runtime's monitor | 7% |
| The first repair plan and health | 7% |
| Initializing the program, and opening the ledger and the services | 9% |

Postponing the plan would gain about 0.6 s, and was not built. Each server has 55 ms of CPU time a second here, so the target needs half of all this work gone.

## With all later fixes

The same restart of 60 servers on 4 cores of the quiet machine, three alternating runs. The next epoch was not timed.

| | b6a80594 | cf55bdcc |
|---|---|---|
| Failed reads after the restart, of about 60,000 | 2, 2,880, 3,626 | 0, 0, 0 |
| Seconds until the median read is under 100 ms again | 13.1, 18.8, 18.0 | 2.1, 2.0, 3.1 |
| Seconds until the publish ends | 37.5, 44.0, 43.6 | 17.0, 16.5, 15.3 |
