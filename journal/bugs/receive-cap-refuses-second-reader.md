# Under a receive cap, one download refused every other reader

**Found by** a model tester. At a cap of 1 MB/s, beside one download of 24 MiB, 12 of 12 reads of small files that the mirror lacked got 503, and so did 2 of 4 parallel downloads. b6a80594 served all, in up to 23 s.

**Cause.** There were two. A new read was refused at the same 3 s of queue at which fetches into the cache stop, so a read-ahead that reached its own bound refused everyone.
And that bound did not hold: a read-ahead starts all its fetches before the first has joined the queue, so one reader queued over 20 s. With only the first cause fixed, 4 of 12 reads still failed.
The refusal also ignored `redirect_at_cap`, which a model found by reading.

**Fix.** The cache counts the bytes of its fetches as they start. A read is refused at 20 s, like other waiting work, and is then offered another holder.

**Test.** `TestDownloadsUnderAReceiveCapRefuseNoOtherReader`, `TestReadAheadOfOneDownloadQueuesSecondsOfAReceiveCap` and `TestServerAtItsReceiveCapRedirectsOnRequest` each fail without their part.
The script passes: no read fails, the small ones take up to 3.2 s, and the download takes 24.7 s as before. `serving/readers-starve-capped-repair` passes too.

**Cost.** A reader of a capped mirror may wait for 20 s where it was refused at once.
