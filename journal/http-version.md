# HTTP/1.1 against HTTP/2

**Problem.** A reader opens one HTTP/1.1 connection for each concurrent request, each with a TLS handshake. I expected HTTP/2 to win for a new reader with many small files.

14628da has both paths: net/http's HTTP/2 client under the same scheduler, and x/net/http2 in the gateway. c700d7e removes HTTP/2. QUIC was not built.

**Method.** `BenchmarkHTTPVersions` at 14628da, under `unshare --net`: verified reads from one gateway over TLS and the kernel's TCP with BBR, through a TUN delay line with an MTU of 1,500
and 200 Mbit/s. A one-shot reader starts without a connection. Medians of 9 reads in one run, on a shared and busy machine.

| Milliseconds, HTTP/1.1; HTTP/2 | Round trip 20 ms | 90 ms | 20 ms, 0.5% loss |
|---|---|---|---|
| One-shot, 100 KiB | 136; 137 | 553; 558 | 134; 142 |
| One-shot, 16 of 100 KiB at once | **197**; 281 | **569**; 921 | **203**; 317 |
| One-shot, 1 MiB | 203; 206 | 850; 856 | 241; 250 |
| One-shot, 8 MiB | **482**; 544 | **1,045**; 1,219 | 592; 599 |
| Warm, 100 KiB | 35; 33 | 138; 139 | 48; **35** |
| Warm, 16 of 100 KiB at once | 95; 94 | 165; 161 | 111; 107 |
| Warm, 1 MiB | 65; 67 | 144; 151 | 89; 85 |
| Warm, 8 MiB | 383; 376 | 499; **445** | 392; 397 |

| CPU of reader and server, ns a byte, on loopback; median of 3 runs | HTTP/1.1 | HTTP/2 |
|---|---|---|
| Warm: 100 KiB, 1 MiB, 8 MiB | 2.9, 1.9, 1.9 | 4.6, 3.3, 2.8 |
| One-shot: 100 KiB, 16 of them, 8 MiB | 41, 29, 4.5 | 39, 7.9, 3.2 |

**Decision.** HTTP/1.1 stays. My guess was wrong: handshakes run in parallel, and 16 connections bring 16 initial congestion windows where HTTP/2 has one. HTTP/2 saves their CPU,
but most reads are warm, and there it costs 50 to 70% more for a single file. It would also lose `sendfile` on servers without TLS.

A one-shot read of 100 KiB takes six round trips with either: two of handshakes and four of slow start. QUIC would save one of the six.
