# A capped or full holder lost its relay job at the certificate

**Found by** a model that [reviewed the code](../review-of-the-testers-fixes.md).

**Cause.** A job below 256 KiB/s ended once its objects were live, so that repair could replace a trickling source. But repair does no better if the holder's own cap or link is the cause,
and starts the incomplete object again. A full server does not repair at all, so its copies stayed missing.

**Attempt,** in bb7e64a9: until its offer expired, the job continued on a full server, and while all jobs together used a quarter of the certified link or of the cap.

**Undone.** With it, a mirror with a quota of 20 MB and a cap of 100 kB/s did not get a file of 1 MB within 120 s, beside a file of 30 MB in the same shard: `storage/oversized-file-unverifies-server` failed in 2 of 2 runs.
It passed with only that condition removed, and on b6a80594. The mechanism was not traced. A file that gets no copy is worse than one whose copy starts again.

**The mechanism,** found later: a job ignored the cap when it chose its connections, and stored nothing before its first piece of 2 MiB was whole. Fifteen pieces that share 100 kB/s need five minutes for that.
So the job took the cap for those minutes before it noticed that the file of 30 MB did not fit. Ending slow jobs had hidden that.

**Fix.** The window of a job follows the cap, and below 2 MiB/s it is one stream (`TestCappedHolderRefusesAnOversizedObjectAtItsFirstBytes`). With that, the attempt is back (`TestSlowJobEndsOnlyIfRepairCanDoBetter`).

**Cost.** Such a job shares the cap with repairs until its offer expires, or until all jobs get less than a quarter of it.
