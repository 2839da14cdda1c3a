# Hedging before the first latency sample

Superseded by [scheduler.md](scheduler.md).

**Problem.** A new client hedges after 50 ms. On a slow link, a read of 8 segments requested each one several times.

**Method.** 7 mock mirrors on loopback that wait before each response, one lookup with the same wait, and then an 8 MiB read by a new `Downloader`.
Five runs for each entry, on a shared EPYC. 8 requests is the minimum, and each further one can cost a mirror 1 MiB.

| Latency | Silent mirrors | 92a8563 | Chosen |
|---|---|---|---|
| 600 ms | 0 | 21 requests | 8 requests |
| 1,200 ms | 0 | 31 to 36 requests | 8 requests |
| 0 | 1 | 24 to 32 ms | 14 to 32 ms |
| 0 | 6 | 409 to 524 ms | 464 to 575 ms |
| 100 ms | 1 | 157 to 1,640 ms, median 164 | 185 to 346 ms, median 327 |
| 100 ms | 6 | 565 to 1,910 ms, median 589 | 728 to 1,948 ms, median 1,637 |
| 600 ms | 1 | 655 to 1,030 ms, 17 to 19 requests | 1,814 to 1,831 ms, 8 requests |

**Choice.** Until a latency estimate exists, a segment of 128 KiB or more waits at least twice the shortest time from a dial to its response, which
the lookup has measured. The cost is in the last three rows: behind a silent holder on a slow link, a large cold read now waits about as long as a warm one's rule says.
Small reads keep 50 ms, since their hedges cost little.

**Rejected.** Without a lookup's sample, let only the first segment hedge until any mirror responds, for up to 1 s, and take that response as the estimate. It sent 11 requests at
600 ms and 26 to 32 at 1,200 ms. Behind 6 silent verified mirrors and an unverified one without latency, it took 1.1 to 1.4 s instead of 0.5 to 0.6 s.

**Remaining weakness.** If the server of the lookup is near and every holder is 600 ms away, the read still sends 21 requests.
