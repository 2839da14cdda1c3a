# What a lookup costs a new client

A model did this work. Times are in ms.

**Problem.** [On 328 servers](where-the-time-goes.md#third-table-commit-daa3de7e) a lookup was 24 of the 50 ms of a typical read, and 51 to 210 of the slowest 1%. A new client's first 30 s had 1.7 times the later p99.

**Method.** 60 real servers on a shared machine measured only its load: the median was 1,135. So the library ran against 600 real query handlers in virtual time, with 2 million entries, the reference
round trips, 15 reads a second for each client and 10% of the servers paused or dead. The commit "Model the lookups of new clients among 600 servers" has that model, and the next one removes it.

It shows round trips and nothing else. Files have 40 bytes, nobody cheats, CPU time and links are free, no server lags, and every table of hints is built in 300 ms.
A cache fetches in 1.5 round trips. The mesh starts idle, and its first certificate takes 400 ms. That value is calculated: a quorum spans three regions, and the collector can be anywhere.

## The count

| | Round trips | Bytes of answers | Signature checks |
|---|---|---|---|
| A cached path: a quarter of the reads | 0 | 0 | 0 |
| Any other path, after 10 s | 1, which also brings a file of up to 1 MiB from a holder. 0.6 to 1.2% need a connection first | 3,150 | 0 |
| The certificate, about once a second | None that a read waits for | 10,000 without aggregation, including the pages of new epochs | One certificate |
| A client's first seconds | 2 to 4, until it has hints and connections | 190,000 for the holder map, and 4.9 million for 37 tables of hints | |
| A one-shot read | 2, and the relay's fetch | 12,600; 16,200 for 3 MiB | One certificate |

So a warm lookup is at its limit. It is half of a typical read because that read is one round trip, which the report counts as its lookup. The losses were all at the start, and one of them lasted.

## Changes

Each row adds to the previous one. 40 clients for 15 s, seeds 2 and 3. Clients draw their own random numbers, so a difference of 3 points in the first second is noise.

| | First second: mean | Above 250 | Seconds 1 to 3: above 150 | All 15 s: mean |
|---|---|---|---|---|
| 431d09f3 | 211, 236 | 37, 40% | 4.8, 7.0% | 49.7, 52.9 |
| [A held answer is no distance](bugs/new-reader-settles-in-another-region.md) | 197, 204 | 32, 34% | 2.5, 2.2% | 48.8, 47.9 |
| Reads start beside the certificate | 154, 162 | 21, 24% | 2.5, 2.3% | 45.7, 44.9 |
| [They share a query for it alone](bugs/slow-lookup-delays-every-read.md) | 155, 160 | 22, 24% | 3.2, 2.2% | 45.8, 45.0 |
| Other changes of the scheduler | | | 2.1, 2.2% | 46.8, 44.8 |
| Hints come from the fastest caches | | | 2.2, 1.7% | 44.4, 45.8 |
| Three tables at once | | | 2.5, 1.9% | 41.0, 40.4 |

**Reads start beside the certificate.** All reads of a new client waited for the first one's lookup, which a server holds until it has a certificate. They then needed up to three shared lookups and a connection.
Now a read looks its path up under the checkpoint, downloads, and returns the bytes once a covered lookup has found the same file. That is the rule that cached paths already had, without its mark after 2 s.
It costs a wasted download if the path has changed, and a second lookup if an epoch has changed its pages. A read with `Prepare` does not do it, since that callback may discard a partial copy.

**Hints.** All readers of a region ask one server for a table, which has 57 to 375 KB. The 512 clients of `eu` take 29 to 192 MB of it, or up to 3 s of a 500 Mbit/s link, ahead of that server's pieces.
The model has no links, so the gain of the faster sources is only calculated. With one table at a time, a paused source also stopped all others for over 5 s.

Two changes are on the servers, which the model does not run:

| Change | Why | Evidence | Cost |
|---|---|---|---|
| A voter that has been idle also asks a collector of its region | The slot's collector is 90 to 145 ms away on average, and a paused one costs 500 | By calculation 70 to 120 ms of the first certificate. With silent distant collectors, a test gets it in 320 instead of 820 | At most one more collection for each region, in a slot in which a voter wakes |
| A server probes the other regions from its start | It took an unknown region for 60 ms away, so it tried the most distant ones with real fetches. A seed's first answers had no distances | Read from the code | Two probes for each other region a minute, until fetches have measured it |

## All of it

30 clients for 60 s, new seeds 11, 12 and 13. "After" is 67671006, which also has [work stealing](work-stealing.md) and more probes of distant holders. Those account for much of the p99 after 3 s.

| | 431d09f3 | After |
|---|---|---|
| Mean | 34.0, 32.8, 36.0 | 29.2, 26.1, 27.7 |
| p99 | 243, 241, 246 | 160, 112, 142 |
| Reads above 250 | 0.96, 0.83, 1.00% | 0.45, 0.38, 0.46% |
| The lookup's p99 | 121, 121, 181 | 42, 42, 42 |
| Lookups in another region, after 10 s | 0.4, 3.6, 6.7% | 0 |
| One-shot p99 | 177, 73, 222 | 177, 73, 221 |

Real servers, on a quiet machine with 32 cores: `MTU=60000 benchmarks/wide-area-namespaces.sh --duration 15s` with 60 servers and 100,000 entries, seeds 15101 to 15103, alternating.
"After" is 431d09f3 with the first three rows and the near collector.

| | 431d09f3 | After |
|---|---|---|
| Warm p50; p99 | 42; 513. 35; 401. 33; 237 | 43; 446. 32; 377. **32; 255** |
| The first second: mean | 200, 127, 93 | 174, 106, **108** |
| Lookups above 150 | 191, 15, 7 | 37, 15, **67** |
| One-shot p99 | 639, 496, 256 | **822**, 461, 258 |
| Plain p99 | 705, 721, 392 | **764**, 730, **467** |
| Seconds that the vCPUs waited for the host | 148, 91, 38 | 151, 49, 14 |

**That shows no gain beyond the spread.** The third seed is worse in its first second. So were its slowest one-shot lookups, so more seeds probably lacked a certificate; I did not trace it. Reads of the first 100 ms took 133 to 230 on 431d09f3, so that mesh was not idle for 400 ms
as the model's is, and the model overstates this gain for it. A lookup is 23 to 199 of the slowest reads there. Most of their time is spent in another region, or in a cache's fetch.

## The plain and one-shot p99

[The plain p99 had risen by 4 to 10%](figures-of-ed2119cc.md) in three single runs, and the one-shot p99 had fallen in the same ones. **I found no cause, and no evidence of a regression.**
That entry's two shorter runs give +17% and -14%. Above, servers that differ only in their collector give +8, +1 and +19%.

A plain read has no remote lookup. From the code, two things can put a new mirror's first reads among the slowest 1%: the wait for an instant certificate, and fetches from regions whose distance it does not know.
The probes remove the second. Their gain was not measured.

## Rejected

| Option | Result |
|---|---|
| A relay fetches the file if the hints show no holder in the region (d48f74e5) | Reads above 150 rose from 3.5 and 3.4% to 4.6 and 3.8%. A reader's own open connection to a distant holder is faster |
| Retain up to 1 MiB while the certificate is missing, so that no download blocks on its output | Built, because blocked downloads seemed to keep the admission window from the lookup. Its test passed without it: a response is read whether or not the output blocks |
| Every waiting read asks for its own certificate | Not built. Each held lookup is hedged to about six servers, and a restart would multiply that by the backlog |
| The lookup of a large file brings its first piece | Not built. The other pieces still wait for the ID |
| Servers probe each other, to name the offline ones in the holder map | Not built. [Suspects](suspects.md) already arrive with every response, and offline servers were 10 to 43 ms of the slowest reads |

## What stands in the way

- **An idle mesh.** No read can return before a quorum has signed. In the model that leaves 0.4% of a minute's reads above 250.
- **A large file** needs its lookup before any piece: one round trip above the limit, unless its path is cached.
- **A one-shot read** pays 60 to 100 ms for a paused seed. It knows no suspects before its first answer.
