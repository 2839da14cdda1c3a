# A near server that relays, against one that names sources

**Problem.** On separate machines 42% of warm reads needed a lookup first, so files of up to 256 KiB took 42 ms at the median, against a limit of 21.

df0c7ef has every variant behind two environment variables, and its parent only names sources. 72bb71c keeps one.

**Design.** The file's size is unknown when the lookup is sent, so one job cannot judge the whole response. The lookup's job ends with the answer, and the open
connection becomes the first attempt of the piece's job. That needed no new failover. It needed one new rule: a delivered answer no longer clears a server's count of stalls,
or a relay that answers and then stalls would never be avoided.

**Method.** `mirrormesh-testnet wide-area run` on one shared, busy machine: 60 servers, 6,000 files, 400 reads a second for 20 s, no faults. 82% of warm reads needed a lookup.
The runs followed each other on one mesh, each with a new seed, so later ones had fuller caches.

| Run | The lookup goes to | It fetches up to | p50 in ms: warm to 256 KiB | Warm to 4 MiB | One-shot to 256 KiB | Sent for each byte delivered |
|---|---|---|---|---|---|---|
| 1, 5 | A near server that only names | | 45, 45 | 51, 48 | 90, 91 | 1.022, 1.024 |
| 2 | The path's cache if connected, else a near one | Popular files only | 45 | 49 | 92 | 1.021 |
| 3, 9 | The same | 256 KiB | 45, 25 | 50, 48 | 88, 68 | 1.037, 1.037 |
| 7 | The same | 1 MiB | 43 | 53 | 71 | 1.098 |
| 6 | A near server | 256 KiB | 44 | 49 | 74 | 1.065 |
| 4, 8 | **The path's cache** | **256 KiB** | 30, 35 | 54, 51 | 69, 68 | 1.037, 1.031 |
| 10 | The path's cache | 512 KiB | 30 | 58 | 71 | 1.057 |

"Only if cached, and fill afterwards" was not built: it sends the same bytes as a fetch during the read, and the reader then needs a connection to a holder.

**Decision.** The path's cache, up to 256 KiB. Larger limits break the bound of 1.05. Using that cache only if connected was best in run 9 and gained nothing in runs 3 and 7,
so these runs do not separate the two. Run 9 followed two runs that had filled every near server. I chose the one whose cost does not grow with the number of caches: the other
approaches run 6 as connections become rarer. The price is a connection set-up, about 3 ms at the median, for files that are not relayed.

The median of all warm reads stayed at 47 ms, because a run had only 1.3 reads for each file and most relays had to fetch. The gain needs caches that a region has used for longer.

## With faults

10% offline, cheats and saves. Each cell has naming first and relaying second, with one seed for both.

| Reads a second | Warm to 256 KiB, p50 | One-shot to 256 KiB, p50 | All warm, p99 | The generator's own delay, p99 | Sent for each byte |
|---|---|---|---|---|---|
| 400 | 51; 38 | 116; 93 | 538; 633 | 14; 87 | 1.020; 1.046 |
| 400, soon after a restart | 44; 45 | 106; 86 | 268; 348 | 1; 4 | 1.025; 1.055 |
| 900 | 51; 32 | 120; 89 | 802; 578 | 194; 19 | 1.029; 1.030 |

In each pair the run on the busier machine had the worse p99, so the effect on the p99 is unknown. The run after the restart exceeded 1.05.
