# Among up to 32 servers, relay jobs waited for each other

**Found by** a model, [from a trace](../upload-relay.md#a-deadlock-among-more-than-32-servers) of a larger mesh. It was a known issue.

**Cause.** A request for small objects spans the whole batch. Jobs that read such objects from each other could fill their windows with requests that waited in a cycle, until a timeout of 3 s.

**Fix.** Objects below 2 MiB come from their feeder at every size of the mesh, so the special case for 32 servers is gone.

I first built two levels, which have no cycle either and spread the sending: the first four holders read from the feeder, and the others from those.
But the second level's requests then wait for objects that the first has not requested yet, and time out. Eight publishers of 10,000 small files each, on 32 servers with 16 cores and tmpfs, in one run each on a shared machine:

| | Seconds for each publisher | Connections | Servers' CPU seconds | Marked answers |
|---|---|---|---|---|
| Two levels | 41 to 67 | 34,332 | 533 in 90 s | 2 of 2,204 |
| **From the feeder** | 23 to 35 | 14,153 | 392 in 75 s | 0 of 1,987 |

**Test.** `TestJobsWithSmallObjectsNeverWaitForEachOther` checks the publisher's routes. It replaces the known-issue test, which gave holders a cyclic route directly. A publisher of an earlier version can still do that.

**Cost.** Among up to 32 servers a feeder now sends all six copies of such an object, also several to one distant region. That was not timed on limited links.
