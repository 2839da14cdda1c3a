# A server protects its own link

**Problem.** At 3b09a2e a server sent whatever TCP would take, and limited only the number of responses and buffers. That failed in both
directions. A burst filled the links until every audit failed, and slow readers used up the limits of an idle server.
[docs/design/overload.md](../docs/design/overload.md) describes what replaced it.

All figures are single runs of real processes with `GOMAXPROCS=2`, each in a network namespace behind `tbf`, with BBR and MTU 1,500.
The links had no propagation delay. Other work overloaded the 32-core machine, so latencies are noisy.

## The burst

10 servers on 20 Mbit/s, with no configured or certified rate. One 10 MB `get` a second for a minute, and 30 more within 5 s.

| Servers | `get` | Link buffer | Finished of 90 | Mean, longest | Audits not passed | Sent for 900 MB |
|---|---|---|---|---|---|---|
| 3b09a2e | 3b09a2e | 400 ms | 12 | | 177; all 10 servers unverified | 2,407 MB |
| Paced, first version | 3b09a2e | 400 ms | 90 | 12.6 s, 29 s | 0 | 1,319 MB |
| Paced, first version | 3b09a2e | 20 ms | 90 | 12.9 s, 29 s | 0 | 1,254 MB |
| Paced, first version | First scheduler | 400 ms | 87 | 7.7 s, 23 s | 0 | 997 MB |
| Paced, first version | First scheduler | 20 ms | 83 | 5.4 s, 18 s | 0 | 929 MB |
| Paced | 3b09a2e | 400 ms | 90 | 13.6 s, 32 s | 0 | 1,331 MB |
| Paced | Scheduler | 400 ms | 90 | 7.4 s, 21 s | 0 | 977 MB |
| Paced | Scheduler | 20 ms | 90 | 6.5 s, 17 s | 0 | 985 MB |

Pacing alone ends the collapse, even with the old client's hedging. The last column includes packet headers and peer traffic.

## One server

64 connections read in a loop, and another reads 10 KB every 20 ms.

| Link | Rate is | Reads of | MB/s | Small read: p50, p99 | Mean ping | CPU |
|---|---|---|---|---|---|---|
| 50 Mbit/s | Unpaced (3b09a2e) | 1 MiB spans | 5.9 | 625 ms, 848 ms | 171 ms | 1% |
| 50 Mbit/s | Unpaced (3b09a2e) | A plain 50 MB file | 5.9 | 81 ms, 215 ms | 40 ms | 2% |
| 50 Mbit/s | Known | 1 MiB spans | 5.5 | 1.8 ms, 23 ms | 0.7 ms | 10% |
| 50 Mbit/s | Known | A plain 50 MB file | 5.4 | 0.9 ms, 11 ms | 0.3 ms | 11% |
| 50 Mbit/s | Overstated 40 times | 1 MiB spans | 5.6 | 13 ms, 413 ms | 63 ms | 8% |
| 50 Mbit/s | Overstated 40 times | A plain 50 MB file | 5.9 | 75 ms, 609 ms | 77 ms | 6% |
| 2,000 Mbit/s | Known | 1 MiB spans | 230 | 2.7 ms, 4.4 ms | 0.2 ms | 36% |
| 2,000 Mbit/s | Known | A plain 50 MB file | 230 | 2.0 ms, 3.7 ms | 0.1 ms | 36% |

MB/s leaves out the small reads, about 0.3 MB/s when they are fast. An estimate is slower to take effect than a known rate,
because the sockets accept several seconds of a slow link before the first sample. With 64 long plain reads it gained nothing in this run.

| Load | 3b09a2e | Now |
|---|---|---|
| 5,000 plain readers at 50 KB/s | 1,024 served, and every small read refused | All served in 454 MB; small reads 0.6 ms, p99 2.1 ms |
| The same through `mirrormesh gateway` | Not run | All served in 417 MB (481 in another run); 1.3 ms, p99 3.7 ms |
| 1,000 stalled bodies of 2 MiB | 2,704 MB | 149 MB |

With 128 and 64 MiB of shared buffers instead of 32, the first row took 621 and 493 MB.

## Options

- **Finding the capacity from readers' sockets alone** was not built. One reader behind a slow, deep buffer looks exactly like a full
  uplink, and could throttle the server for everyone. Peers' round trips alone fail the other way: they also rise with inbound traffic.
  The estimator needs both.
- **Least remaining bytes for everything** would refuse a second `curl` of a large file while the first runs. Long plain responses
  therefore take turns in a lane of their own.
- **Aging by a bounded delay** (at most 8 s, half of it at 1 MiB) let a burst of large responses age together: in the state machine's
  test at three times the rate, a 1 KB response waited 836 ms. Halving the size for each second of waiting keeps it under 50 ms.
- **Grants of 4 ms** cost 14 to 18% of a core on a full 50 Mbit/s link, nearly all in system calls and wake-ups. 10 ms costs 9 to 11%,
  and raised the small reads' p99 beside plain readers from 7 to 11 ms. That is still ten times the CPU of not pacing.
- **Reno instead of BBR** made no difference under pacing (5.57 and 5.50 MB/s). Without propagation delay that says little, so
  public sockets keep the system's algorithm.

## Wrong guesses

Of 64 simultaneous requests, 40 to 49 were admitted where 17 fit, and small reads had a p99 of 140 ms. Counting responses from their
admission, not from their first write, changed nothing (53). Requests were also admitted by their size without the proof, so each
ranked just ahead of its equals. With both corrected, 19 are admitted in the first half second.

## Raw system calls

`rawio` made socket calls, and reads of cached pages, without telling Go's scheduler. It saved CPU on an idle loopback mesh. But
its test for cached pages did not rule out a wait. With a stored file linked into a paused `bindfs` mount, reads of it made 3b09a2e stop
answering `/healthz`. Now only those reads wait. The linter forbids raw calls, [except on a reader's sockets](reader-wake-ups.md).

## False estimates

A soak on a machine with no idle CPU failed 17 reads in its first 8 minutes. Two holders of a small file had answered "retry after" 10 and 26 s, on loopback, where only the
estimate can set a rate. On separate machines, a 2,000 Mbit/s server that had just been resumed refused plain readers, and delayed others by 14 s.

Requiring four samples in a row had been the first patch for this. The fault was in the definition: any unacknowledged byte was a backlog, whether it had just been written
or its reader was gone. With pings delayed by the CPU, the small demand was then taken for the capacity, and 10% a second needs 30 s to undo that.

A backlog is now what a socket has queued in two samples in a row while it delivers. An estimate that the link does not confirm within 4 s doubles every second.
The two were not measured apart. The burst above, with these servers and the final `get`:

| Link buffer | Finished of 90 | Mean, longest | Audits not passed | Sent for 900 MB |
|---|---|---|---|---|
| 400 ms | 90 | 6.8 s, 18 s | 0 | 988 MB |
| 20 ms | 90 | 6.5 s, 16 s | 0 | 991 MB, with 19% of the packets dropped |
