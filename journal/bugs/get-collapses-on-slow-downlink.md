# `get -r` of small files failed on a slow downlink

**Found by** the clients tester, a model: `clients/get-collapses-on-slow-downlink`. At 2 Mbit/s it exited 5 with a quarter of 2,400 files.

**Cause.** The admission window has a minimum of 4 MiB, and a job that receives nothing for 500 ms leaves it. Hundreds of requests shared the link, and each timeout counted against a mirror.

**Fix.** `schedule.congestion`. A timeout beside other requests, while responses take over 1 s for each group, is attributed to the reader's link.
It starts a limit of 4 requests, which follows the time for a group, and ends at 4,096. The candidate is asked again, at most twice.

**Tried.** Exempting every first hedge from the limit. The script passed, but in the model 735 of 1,000 reads failed: each job replaced its timed-out request as a hedge. Hedges stop at twice the limit.

**Rejected.** A smaller admission window: jobs that stall leave it by design, and admitted jobs would still retry together.
A limit before any timeout: busy servers and a starved process look the same, and fast links would pay.

**The same mistake elsewhere.** A metadata request had 30 s in all, so a listing of 1 MiB needed 290 kbit/s. The timeout starts again with each 64 KiB.

**Tests.** `TestManySmallReadsCompleteOnASlowLink` (1,000 of 1,000 reads failed) and `TestCallTimesOutOnlyWithoutProgress` failed before the fix.

| Script, one run each | Result |
|---|---|
| 2,400 files of 5 kB, 2 Mbit/s | Passes in 80 s, 19.9 MB received. The control passes |
| 1,200 of 5 kB, 1 Mbit/s | Passes in 103 s, 12.8 MB |
| 150 of 50 kB, 1 Mbit/s | Passes in 83 s, 9.2 MB |
| 12 of 200 kB, 256 kbit/s | Passes in 100 s, 3.2 MB |

**Cost.** The first wave of requests still times out: the tester measured 57 s and 14.2 MB with `-j 16`. Without such a timeout, nothing changes.
