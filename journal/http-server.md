# The HTTP server and client of the byte path

**Problem.** A verified read should cost its server no more than nginx's unverified one. nginx needs 20 us for 4 KiB, and the gateway
on `net/http` needs 57 us. In a profile of the own loop, most of a request's time is in the kernel, so little is left for the HTTP server.

## Server

One set of handlers serves all three options through the `exchange` interface. Reads per server CPU-second, median (range) of 3, at
5056fd2 on a 32-vCPU EPYC: `go run ./benchmarks/serving -congestion reno -filter '^mirrormesh.*hot'`. The builds ran at the same time,
each on its own 8 cores, which rotated.

| Server | Client | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|
| `net/http` | verifying | 17,600 (16,900-18,400) | 12,200 (10,500-12,400) | 1,890 (1,860-2,070) |
| `fasthttp` 1.80 | verifying | 31,000 (30,700-33,900) | 20,500 (19,800-21,000) | 4,540 (4,480-4,560) |
| Own loop (chosen) | verifying | 45,900 (45,300-48,300) | 22,900 (21,800-24,400) | 4,600 (4,560-5,180) |
| `net/http` | plain | 14,800 (14,200-15,900) | 9,300 (9,000-10,400) | 2,010 (1,780-2,040) |
| `fasthttp` 1.80 | plain | 31,000 (27,700-31,800) | 13,600 (11,500-14,000) | 4,360 (4,280-5,160) |
| Own loop (chosen) | plain | 39,500 (38,900-41,400) | 23,400 (19,800-23,900) | 4,280 (4,230-4,380) |

- The `net/http` build hands every connection over at once. It copies instead of using `sendfile`, because `net/http` sends from a
  file's own position and our descriptors are shared. So its larger sizes show that too: see [sendfile-and-cache.md](sendfile-and-cache.md).
- The `fasthttp` build is `serve.go` of d915df5 (removed in bf2d074) on today's handlers. `fasthttp` pulls a body after the handler has
  returned, so a body above 64 KiB had to bypass it, and its own response had to be discarded. Its 1 MiB figure is really our writer's.
- The own loop answers GET and HEAD of the gateway's routes. At the first request of any other kind it gives the connection, with the bytes
  that it has read, to `net/http`. Its socket calls were raw, because an ordinary one wakes the runtime's monitor thread; [pacing.md](pacing.md) says why they no longer are.

## The parser: removed, then restored

d3c21ff replaced the loop's own parser with `http.ReadRequest`, judging a second parser a risk larger than its gain. That judgement was wrong
twice. `http.ReadRequest` leaves some refusals to `http.Server`, so the loop served `Content-Length : 5` as a request without a body until
c32db67; the strict parser had declined it. And in a mesh each server is idle between requests, with cold CPU caches: in one profile
`http.ReadRequest` took 36 of the gateway's 228 us, and `http.ReadResponse` 16 us in the client.

61f114e added `internal/httpwire` for both ends. It refuses nothing: what is outside its subset goes to `net/http`, and two differential fuzz
tests check that both agree on everything inside. Its own gain is in [read-cost.md](read-cost.md).

## Client

`http.Transport` passes each request through two more goroutines, so the downloader has its own pool (ec20cf8; no figure was kept).
1874a18 tried `fasthttp` in its place, and 72dc22e removed it. `go test -bench VerifiedRead -cpu 1 ./internal/gateway` at 1874a18 and at its
parent, microseconds for both ends, three alternating runs:

| Client | 4 KiB | 64 KiB | 1 MiB | Allocations at 4 KiB |
|---|---|---|---|---|
| Own pool (chosen) | 36, 36, 40 | 72, 73, 78 | 940, 920, 1,007 | 41 |
| `fasthttp` | 44, 40, 40 | 83, 76, 77 | 941, 946, 950 | 27 |

That is a tie, which does not pay for a dependency.
