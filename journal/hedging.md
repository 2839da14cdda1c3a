# Choosing a mirror, and when to ask a second one

Superseded by [scheduler.md](scheduler.md).

**Problem.** A paused server accepts a connection and never answers, and a cheat can trickle. With failover on errors
only, each costs the whole stall timeout. Asking a second mirror early fixes that, and adds load.

**Delay.** `go test -run xxx -bench HedgeDelay -benchtime 1x ./internal/download`: 7 mock mirrors with a median
latency of 20 ms, 2% of requests stalled for 500 ms more, 3,000 reads in open loop. Two runs on a loaded 32-vCPU
EPYC. An extra request can cost its mirror a whole response, so it is also the bound on wasted bytes.

| Delay | p50, ms | p99, ms | Extra requests |
|---|---|---|---|
| No hedge | 22, 22 | 524, 523 | 0 |
| 200 ms | 22, 22 | 221, 224 | 1.8%, 2.3% |
| 40 ms | 22, 22 | 61, 62 | 2.7%, 3.1% |
| 20 ms, the median | 22, 22 | 182, 182 | 12.5%, 12.6% |
| Twice the recent p90 (chosen) | 22, 22 | 82, 88 | 1.6%, 2.3% |

The best fixed delay beats the adaptive one by 20 ms, but only at the latency that it was chosen for, and readers range
from loopback to intercontinental links. A delay that is too short is worse on both counts: it spends the budget on
requests that were about to finish, and then the stalled ones wait. `Options.HedgeDelay` fixes the delay.

The schedule follows progress: an attempt is late when it is behind the delay plus three times the recent p90 time
for the bytes that it has delivered. So a trickle is hedged at once, and a slow link is not hedged at all.

**Wrong guess.** I expected an adaptive delay to need no budget, since overload raises the p90. Only winners supply
samples, and a new client has none. The first 600-server run collapsed, with hedges and closed connections adding to an
overload that had other causes too. Prompt hedges are now limited to one in ten requests after a burst of 50, and fewer
for large segments ([read-cost.md](read-cost.md)); past that
the delay is 8 times longer, and at least 100 ms. Its own share in that collapse was not measured.

Mirrors that never answer, and a client without CPU time, have further rules: [silent-servers.md](silent-servers.md).

**A bug.** The stall timeout failed two honest mirrors in a test on a starved machine: the deadline passed while the
reader was not running. A read now gets one further quarter of the timeout.

**Choice of mirror.** The cheaper of two random verified holders, connected ones first, by latency times requests in flight. A failed or
overtaken mirror is avoided for 1 s, doubling to a minute; a liar for 10 minutes. Avoided mirrors remain the last resort.

**Result.** `mirrormesh-testnet benchmark --files 10000 --warmup 6s --duration 10s --cases mixed,pause,partition,kill`
at 4be2065 on an idle 32-vCPU EPYC: 60 servers, 10% offline, 5% cheating, 20,000 reads/s, 1.2 GB/s. One run.

| A further 10% of the servers | Worst 10 s, p99 | Failed reads |
|---|---|---|
| No fault | 3.4 ms | 0 |
| Paused | 3.8 ms | 0 |
| Cut off | 3.2 ms | 0 |
| Killed | 3.4 ms | 0 |

At 600 servers (da70fc3) the same cases gave a p99 of 1.2 s after the pause, with one failed read, and 3.8 s after the
kill. Signature checks and heap growth in the servers filled the machine, with or without a fault.
