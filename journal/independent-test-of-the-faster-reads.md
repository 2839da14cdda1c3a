# An independent test of the faster reads and uploads

The tester is a model that wrote none of these changes: speculative reads, parked reads, coalesced socket reads, work stealing, and the changes of uploads and relay jobs.
It read them, and ran the programs and the library on meshes of 4 to 9 servers on one loaded machine. It found two delays, and no wrong answer, crash or leak.

## Finds

Both are in the parking of reads, and both are fixed. The tester wrote the fixes, and no other tester has tried them.

| Find | Effect |
|---|---|
| [A blocked output kept other reads parked](bugs/blocked-output-keeps-reads-parked.md) | They ended 7 s after all servers served again |
| [A second failure of a server kept reads parked](bugs/second-failure-keeps-reads-parked.md) | Behind a proxy, they ended 5 to 6 s after that |

## What held

| Test | Result |
|---|---|
| Bursts of 10 reads by new, idle and busy library clients, with ranges and cancellation, while files of 1 kB to 3.5 MB were replaced and retired. Some clients started at a server that was cut off. Servers were paused, killed, slowed and disconnected, also all at once | About 60,000 successful reads in 4 runs. None had wrong bytes, or an unmarked old version. No failed read wrote such bytes. No cancellation took over 2 s |
| Those runs used direct connections, a relay that split, delayed and cut responses, an HTTPS proxy behind that relay, and a site cache without any other route | No goroutine was left after `Close`, and no socket in the two runs that counted them. One run had the race detector |
| Two of those runs had cheats: selective wrong bytes, and trickled, shifted and truncated bodies | No wrong byte from the library, `get` or the gateway |
| `get -o -`, `get -r --delete`, the gateway and plain HTTP of honest servers, beside that load | No unmarked old version, and no false absence |
| The same checker, with a library that returns speculative reads unchecked | 13 stale reads in 45 s, so the load reaches that path |
| `mirrormesh-testnet record` and `check` for 200 s: 9 servers with HTTPS, two cheats, a pause, a partition, a restart of one and of all | Every exercised promise was kept, with 5,809 successful reads, and with 5,826 in a second run after both fixes |
| Seven publishes of 20 MB over 60 Mbit/s to 7 holders, one with a cap of 1.5 MB/s, while holders were paused, slowed or killed, or the publisher was killed | All succeeded, and every file read back right. A sample of the files had 7 holders within about 20 s of the last publish |
| Builds of the library for darwin/arm64, windows/amd64 and linux/arm64 | They compile, and were not run |

## Leads

- A parked read does not ask a server again that has refused it, so it can wait through an outage and then fail although that server is back. It was seen only behind the proxy.
- A probe takes a proxy's 502 as proof that the server is up. Behind a proxy, an outage therefore seems to end at each probe.
- The library does not compile for linux/386 or freebsd/amd64. The errors are in `internal/client/blockcache`, which these changes did not touch.
- Not tested: mounts, the Python package, purges, and meshes above 9 servers. No run counted whether a piece was stolen, or an upload relayed.
