# Request budgets

**Problem.** Model testers killed or starved servers as plain readers. A model's review found two common causes. The server's own connection loop never canceled a request,
so a bound on connections was no bound on work. And each route had its own semaphore, or none, with a wait of 2 s, 10 s, 30 s, a minute or no limit, in the order of arrival.
A small read on that loop is the main job, and was to gain no system call, goroutine or allocation.

## How a request ends

| Option | Cost of a small read | Verdict |
|---|---|---|
| A background read for each request, as in net/http | A goroutine, a read and two deadlines | Rejected. Avoiding those is [why the loop exists](http-server.md) |
| Start that read at the first call of `Done` | The same, since each grant of the link selects on `Done` | Rejected |
| A timer for each request that starts it | A timer change, which can wake another thread | Rejected |
| One context for each connection, and a sweep of TCP states each second | Three atomic stores and two loads | Chosen |

None of the rejected options was built. The sweep visits only requests that were in progress a second earlier, with one `getsockopt` each.
It closes the socket and does not just cancel, so a handler that returns silently cannot complete an empty 200.

FIN does not tell a client that has left from one that has only shut down its sending side. After the first byte of a response the next write does, so only a reset counts then.
Before it, the sweep sends that first byte as a probe: `H`, or the type of a TLS record. That costs each response one uncontended lock.
The first design closed such a connection after 1 to 2 s instead, which [cut half-closed readers](bugs/half-closed-reader-is-cut.md).

## How work waits

`workqueue.Queue` replaces nine semaphores and three rate limiters. It has slots, turns by client, one bounded wait and an optional share of the CPU.

| Option | Verdict |
|---|---|
| One queue for all kinds | Rejected. Some kinds mostly wait for holders, and a flood of ZIPs would refuse the listings of `rclone` |
| Refuse by a predicted wait | Rejected. One queue has jobs of 1 ms and of 7 s, so a mean predicts nothing. A client is refused at once when its own oldest request has waited for half of the limit |
| Refuse by the length of the queue | Rejected. 4,000 workers that list at once are all served by waiting, and would spin on 503. A waiting request holds only its connection |
| Keep a slot for a whole scan | Rejected. Four ZIPs of a million files would block all others for 7 s. A scan yields after 50 ms, and resumes from its last name, so it holds no entries while it waits |
| Yield to the same client too | Rejected. Its many large scans would all end late |

The wait is 20 s. It is shorter on three `/v1` routes, whose callers have short timeouts and other servers.

## Measured

A model ran these on a shared machine under other load, so only counts are given.

`BenchmarkVerifiedRead` has 70, 75 and 113 allocations for 4 KiB, 64 KiB and 1 MiB, before and after.

5,000 clients from 1,000 addresses requested one route and then stalled, and 5,000 more disconnected at once. The process had 1 GiB for its data, and 16,384 descriptors, so 4,096 connections.
The routes followed one another on the same process, once each. The data set had 3,000 files, a file of 16 MiB and 3,000 authors.

| Route | Mirror: peak MiB, descriptors | Gateway: peak MiB, descriptors |
|---|---|---|
| File | 289, 12,350 | 386, 4,185 |
| HTML listing | 379, 4,175 | 366, 4,301 |
| S3 listing | 348, 4,943 | 397, 4,572 |
| ZIP | 450, 4,629 | 482, 4,243 |
| Metalink | 187, 4,185 | 260, 6,266 |
| Data set page | 341, 4,305 | 343, 4,475 |
| Search, sitemap | 403, 4,188 | 361, 5,796 |
| Dashboard, `archive.json`, `/v1/attestations`, `/v1/events` | 366, 4,207 | |

2.5 s after each flood, the route answered 200 within 0.5 s. The exception was the gateway's S3 listing, which took 3.1 to 3.5 s in three of four floods, for a cause that was not found.
The floods also logged 38,549 warnings, one for each listing whose connection had been closed. Such a request now fails as a cancellation, which is not logged.

## What remains

- Behind a proxy that `trusted_proxies` does not name, all readers are one client.
- A gateway asks the mirrors for the epoch or the membership once for each request that needs it, outside any queue.
- A field of 1 MiB in a description still makes a page of up to 23 MB. It is rendered alone, and charged to the budget of responses.
- Many addresses together can still use up a queue. Its requests then get 503, and the other kinds are not affected.
- The slots of a share count elapsed time, not CPU time, so an overloaded machine grants less.
