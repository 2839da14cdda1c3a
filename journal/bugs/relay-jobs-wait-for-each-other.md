# Among up to 32 servers, relay jobs waited for each other

**Found by** a model, [from a trace](../upload-relay.md#a-deadlock-among-more-than-32-servers) of a larger mesh. It was a known issue.

**Cause.** A request for small objects spans the whole batch. Jobs that read such objects from each other could fill their windows with requests that waited in a cycle, until a timeout of 3 s.

**Attempt,** in fee104db: objects below 2 MiB came from their feeder at every size of the mesh.

I first built two levels, which have no cycle either and spread the sending: the first four holders read from the feeder, and the others from those.
But the second level's requests then wait for objects that the first has not requested yet, and time out. Eight publishers of 10,000 small files each, on 32 servers with 16 cores and tmpfs, in one run each on a shared machine:

| | Seconds for each publisher | Connections | Servers' CPU seconds | Marked answers |
|---|---|---|---|---|
| Two levels | 41 to 67 | 34,332 | 533 in 90 s | 2 of 2,204 |
| **From the feeder** | 23 to 35 | 14,153 | 392 in 75 s | 0 of 1,987 |

**Undone.** A feeder then sent all six copies, also several to one distant region, which cost more than the waits. Seconds of `publish` on the reference network with 28 servers, seed 5822, in three alternating runs on a quiet machine:

| | `mixed` | `chunks` | Until the last copy of `chunks` |
|---|---|---|---|
| b6a80594, six runs | 8.8 to 9.9 | 12.1 to 14.7 | 16 to 30 |
| From the feeder | 13.1 to 13.6 | 17.2 to 19.7 | 21 to 100 |
| **Trees again, with the other changes to uploads** | 8.5 to 9.5 | 11.8 to 12.7 | 21 to 33 |

The eight concurrent publishers were not run again with trees.

**Fix.** The routes stay. Take the earliest object that any job lacks, and the job nearest its feeder that lacks it: its source has the object, so it arrives if it is requested.
A job that has received nothing for 0.2 s therefore starts its next request beyond its window, if that has an earlier object than all running ones await.
Doing so without that silence would open a connection to nearly every source, also on a slow link. `TestJobsWithFullWindowsDoNotWaitForEachOther` now runs in virtual time: the feeder sends 11 MB instead of 20 MB, without the timeout.

**Cost.** A cycle still takes 0.2 s for each such request. A silent job has at most one further request for each source.
