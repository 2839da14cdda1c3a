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
Before it, the client has 1 to 2 s. Sending the first byte of the status line as a probe would be exact, but needs a lock between the sweep and every write, also below TLS.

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

## What remains

- Clients are told apart by the address of the connection, so all readers behind a proxy are one.
- Many addresses together can still use up a queue. Its requests then get 503, and the other kinds are not affected.
- The slots of a share count elapsed time, not CPU time, so an overloaded machine grants less.
