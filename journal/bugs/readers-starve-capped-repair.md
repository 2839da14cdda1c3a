# Under a receive cap, fetches for readers delayed an urgent repair

**Found by** a model tester: `serving/readers-starve-capped-repair`. After 64 abandoned ranges, nothing was repaired in 120 s.

**Cause.** Repairs and readers' fetches shared one FIFO queue. A fetch into the cache outlives its readers, and 128 MiB of them could queue.

**Fix.** Readers have a lane of their own. While it holds over 3 s of the cap, no fetch into the cache starts, and a new plain read that needs one gets 503. A read that has begun continues directly from the holders, and ends with its connection. A timeout in that lane was rejected, because it would cut a ZIP or a multipart response.

**Test.** `TestAbandonedReadsUnderAReceiveCapDelayNeitherRepairsNorLaterReaders` fails without the fix (the repair waits 31.8 s). The script passes: the read gets 503, and the first file is repaired after 8 s.

**Cost.** The read-ahead of one download refused other readers of files that the server lacks. The bound for a refusal has [since become 20 s](receive-cap-refuses-second-reader.md).
