# A publisher among slow holders

A batch of 5,000 small files is 600 pushes on 600 servers. Eight publishers must each keep 290 files a second. The author is a model.

I ran the real upload code in virtual time against 600 played holders (`distantMesh` in the tests of `upload`), at round trips of 10, 90 and 200 ms: eight batches, four at once, with 4 s for each certificate.
A sync takes a log-normal time with the given median. With *faults*, 1% of the servers are paused and 4% need 15 s more. *Large* adds one relayed file of 8 MiB to each batch. One run each.

| Files a second | Sync of 0.3 s | 2 s | 5 s | 10 s |
|---|---|---|---|---|
| Before | 2,429 | 947 | **19** | Not run |
| After | 2,494 | 1,021 | 492 | 271 |
| Before, with faults | 2,272 | 758 | 17 | Not run |
| After | 2,197 | 862 | 463 | 251 |
| Before, with faults and a large file | **988** | **436** | 26 | Not run |
| After | 2,194 | 877 | 452 | 239 |

The first cause below explains the column of 5 s, and the second the last pair of rows. Each has its own case in `TestSlowHoldersAmongManyDoNotSetThePaceOfSmallFiles`.

## A slow disk looked like a slow uplink

The window of the uplink is the bytes of the last 4 s. A push of 150 KB kept its charge of 128 KiB until its receipt. So once a push took over 4.7 s, for whatever reason, the window shrank to its minimum of 8 requests.

| Option | Result |
|---|---|
| No charge once the holder has read the request | Not built. The window is also the only feedback from busy holders. Without it, their queues grow until the pushes time out after 20 s, and the backups add to the load |
| An informational response when the holder has read the request | Not built. It would save the one poll of a slow push, but proxies may drop it, so the poll would stay |
| **A quarter of the charge** | Chosen. The window shrinks only when a push takes about 12 s, and at least 32 run |

## One large file made every push a feeder's

A fifth of the batches of the generated archive have a file that is relayed. Its jobs were polled only after all 600 pushes had ended or stalled, so the quorum waited for the slowest server.
Each of those pushes was also polled every second, and made its holder a suspect after 2.5 s of silence. Those rules now apply only to transfers that carry a relayed file, and such pushes start first.
With syncs of 2 s, the polls of a batch fell from 1,023 to 514. A batch whose files are all relayed behaves as before.
