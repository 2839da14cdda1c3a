# Spreading a popular file

Superseded by [scheduler.md](scheduler.md) and [piece-cache.md](piece-cache.md).

**Problem.** Half of 20,000 reads/s on one file puts 7% of all reads, and 14% of that file's, on each of its 7 holders.
The target is 5%.

| Option | Why not, or why |
|---|---|
| Repair makes more replicas of popular files | Takes an attestation round, and turns a passing load into inventory and audits |
| Each client counts its own reads | A thousand readers of one read each see nothing |
| An overloaded holder redirects | A second round trip for each read, and a liar chooses the target |
| The holder hints at a width, and clients rank all servers by hash (chosen) | No coordination and no extra round trip; all clients fill the same caches |

Only the chosen option was built. A server multiplies its own rate for the object by the width that the reader used,
which estimates the mesh's rate without any gossip, and suggests the width that gives each server 25 reads a second.
A false hint costs a few cache fills. The ranking takes at most 4 servers of an operator, so 700 servers of one
operator attract no more readers than 4 do.

The hint carries only a number. Letting it name servers would have saved clients the server list, and let a cheat aim
readers at any address.

A cache admits a key at its second request, and when full only if it is over twice as frequent as the least recently
used one. Forcing admission for spread requests was the first design; it let anyone empty a cache with a query
parameter. Without it, each server's first spread request is a 404 and one failover.

**Result.** `mirrormesh-testnet benchmark --files 10000 --cases mixed,hot --duration 10s`, idle 32-vCPU EPYC, a 64 KiB
file saved just before the measurement. One run each.

| Servers | Servers used | Largest share | p99 with the hot file | p99 without |
|---|---|---|---|---|
| 60 (4be2065) | 51 | 2.3% | 2.6 ms | 3.4 ms |
| 600 (da70fc3) | 133 | 1.0% | 10 s | 19 s |

The 600-server latencies are those of a saturated machine: see [hedging.md](hedging.md).

**Limits.** Objects above 32 MiB and partial segments do not spread. A one-shot client has no server list and reads
from the holders.
