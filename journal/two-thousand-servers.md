# One server among 2,000

A model did this work and its testing.

**Problem.** A server with 20 million entries, among 2,000, may use 500 MiB, and 3% of a core and 50 kB/s while idle. Only its ledger had been measured.

| Method | Result |
|---|---|
| 2,000 processes, or 2,000 nodes in one | Not tried. Each verifies every attestation, which makes 26 cores, and they would store 140 million files |
| A few real servers, and the others offline | Not tried. They would take over every shard, and never be idle |
| The simulator | It has neither the gossip's encoding nor a ledger |
| **Real processes for one server, its auditors and its targets; synthetic servers for the rest** | Chosen. Those have real links, and share one gossip store and one ledger. One more node learns everything from the subject, so that it sends what it receives |

It omits votes, freshness certificates, trials with witnesses and round trips. The reads are therefore marked. At 20 million entries the subject also wrote the ledger's backup, which most servers do not.
[The current figures](../docs/development/scale.md#one-server-among-2000) meet the row, and so did the code before the changes to audits and wake-ups: 1.49%, 27 kB/s and 290 MiB at most.

One run each, in phases of 45 s (60 s at 20 million), on a loaded machine:

| Servers; entries | 600; 200,000 | 2,000; 2 million | 2,000; 20 million | 4,000; 200,000 |
|---|---|---|---|---|
| Idle: % of a core | 0.60 | 1.32 | 1.44 | 2.54 |
| Idle: kB/s, both ways | 9.8 | 27.0 | 26.8 | 53.9 |
| Idle: MiB | 101 | 162 | 166 | 218 |
| A tenth go offline: % of a core | 0.93 | 2.19 | 1.81 | 2.27 |
| Holder map: kB; ms of CPU | 182; 7.9 | 328; 12.8 | 331; 12.6 | 491; 21.6 |
| Directory | 40; 0.7 | 135; 1.7 | 137; 1.8 | 274; 3.5 |
| `/v1/attestations` | 419; 2.8 | 1,104; 9.8 | 1,114; 8.6 | 2,026; 20.4 |
| `/v1/status`: ms | 1.1 | 5.8 | 4.8 | 27.1 |

In the run with 4,000, 7 of the subject's audits got no answer, probably from a synthetic target. A run with 8,000 exceeded the benchmark's limit of 20,000 descriptors, and gave no figure.

At 2,000 servers, 42% of the idle CPU time verified and decoded attestations, 12% was the tracker and 12% garbage collection. The roofline is the signatures: 67 a second in batches, which took 0.3% of a core.

**What limits the next tenfold.** These are extrapolations.

| Limit | At 20,000 servers or 200 million entries |
|---|---|
| Every server gets every attestation: 13 bytes a second, 5.7 µs a second and 35 kB for each member | 270 kB/s, 12% of a core and 750 MiB. The 50 kB/s end at about 3,700 servers. The interval would have to grow, or a server follow only those that share its shards and audits |
| 16,384 shards with 7 holders | 6 shards for a server, so loads are uneven, and a repair moves 12,000 files at a time. That needs a change of the shard bits |
| A client fetches the whole holder map, and each request builds it again | About 1.9 MB and 90 ms |
| Every server stores the whole manifest | 63 GB, and [a transfer](first-synchronization.md) of 17 GB |
| A server with `public.blocked` scans the whole index after changes | It is paced, so it takes ten times as long to attest a newly blocked file |
