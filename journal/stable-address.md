# A stable address that redirects

**Problem.** No URL outlived a mirror unless the owner relayed every byte.

## Where the list of mirrors comes from

The first plan was the client's holder map. That map is one untrusted server's unsigned answer. A verifying reader loses only time to a
false one. A redirector would send every curl to whatever URL that server named. It therefore merges signed attestations and evidence from
three servers every 10 s, as `mirrormesh servers` does. Caches are selected, ranked and counted by the scheduler's own functions, so plain
and verifying readers fill the same caches with a file's first piece.

## Dead mirrors

The scheduler learns of a dead server from its own failed reads. A redirector never sees one, and a passed audit lasts 90 s. Each verified
mirror gets `HEAD /v1/epoch` once a second on an open connection, and an answer makes it usable for 2 s. The answer's load header is the
weight, capped by the link. A server at its monthly cap passed that check and would have refused every reader, so it now reports no free rate.

## The destination

A hash URL cannot return another version, but it has no name, type or date: a browser or aria2 would save the file under its hash. The redirect adds
`?epoch=N&path=PATH`, which a mirror uses only if its own manifest gives that version the same hash. Earlier releases ignore it.

## Rate

A relaying gateway asks a server to resolve each path. The redirector resolves from cached manifest pages, and looks for a newer epoch twice
a second. Misses still ask servers.

Two cores, 10 servers, 10,000 files drawn uniformly, plain HTTP on loopback. The 32-core machine had a load average above 200 from other work.

| Load | Redirects/s | CPU for each |
|---|---|---|
| wrk, 64 open connections, three runs of 6 s | 36,100, 34,100, 33,100 | 41 to 51 µs |
| A new connection for each request, two runs of 5 s; the process got 1.3 to 1.5 cores | 19,400, 17,600 | 67 to 85 µs |
| wrk with `Connection: close`, which goes through net/http | 11,000 | |

TLS handshakes and a mesh of 600 servers were not measured.

## Each interface on the emulated reference network

60 idle servers, a reader in `eu`, a new process for each read. Medians of 5 files in ms, with the interfaces in rotating order. All returned the same bytes.

| | 40 to 56 KB | 20 to 66 MB |
|---|---|---|
| `get` | 164 | 416 |
| curl from a fast mirror | 58 | 456 |
| curl through the redirector | 82 | 459 |
| rclone over S3 from that mirror | 378 | 694 |

One redirected read of 34 MB took 6.0 s, which fits a mirror with 50 Mbit/s. That is the worst gap, and it is open.
