# Publishers stopped epochs, marked every answer and made small saves fail

**Found by** a model tester, with eight publishers of small files on 600 servers: no epoch for 110 s, and 91 honest servers unverified.

**Causes.** Apart from [the number of requests](relay-connections-grow-quadratically.md), four things turned load into a collapse.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| A vote was one runnable goroutine among thousands | Writes wait outside the run queue | `TestOtherWorkOvertakesManyWrites` |
| A server ran up to 2,048 relay requests. They timed out in the sources' queues, and each retry split one into many | Its jobs divide 128, and retries join the waiting requests | `TestTimeoutsAtBusySourcesDoNotMultiplyRequests` |
| A job that was syncing counted as lagging, so equally busy servers got 14 copies of each file | A job lags only after others have finished | `TestEquallyBusyHoldersGetNoFurtherCopies` |
| Eight publishers took all 32 upload slots. A small save waited 10 s, and was refused with "internal error" | Short uploads have their own slots, and the refusal says "busy" | `TestSmallSaveAndJobDoNotWaitForBulkUploads` |

[uploads-yield](../uploads-yield.md) has the measurements, and what remains.

**Cost.** While other work keeps every processor busy, uploads and repairs advance by one step in each pass of the run queue.
With more than four jobs on a server, each has fewer than 32 requests. If every fetching holder of a batch is slow, further ranks are no longer tried until a job starves.
