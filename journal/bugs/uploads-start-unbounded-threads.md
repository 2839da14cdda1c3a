# One publish of small files gave each server hundreds of threads

**Found by** a model tester: 150 to 220 threads on the median of 28 servers. With 60, the machine ran out of process IDs and 57 died.
The model that fixed it exhausted them again with its first baseline run, of 48 servers and eight publishers.

**Cause.** The limit of 16 concurrent syncs applied to one commit, and each request of each relay job commits by itself.

**Fix.** Each disk has one limit for all its writers, and concurrent writers share a sync of the volume. [The options](../uploads-yield.md#the-disk).

**Tests.** `TestConcurrentWritersMakeABoundedNumberOfBlockingCalls` (1,000 calls at once before, at most 24 now), `TestConcurrentWritersShareASyncThatStartsAfterTheirWrites`
and `TestFailedSyncOfTheVolumeFailsEveryEarlierWriter`. The script `limits/uploads-start-unbounded-threads`: 35 threads on the median server.

**Cost.** Beside a bulk upload, a small save waits for up to two syncs of the volume in each of its rounds. A failed sync fails every open batch of that disk.
Lookups and reads of uploads have no limit of their own: they are bounded only by the requests.
