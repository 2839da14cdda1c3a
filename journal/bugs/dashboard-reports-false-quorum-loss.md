# The dashboard denied saving on a mirror with a long round trip

**Found by** the read path's second tester, a model: `reads-review/dashboard-reports-false-quorum-loss`. At 600 ms between servers, 8 of 8 pages said that files could not be saved.

**Cause.** The status used the confirmation for reads, which gives up after 500 ms while the poll still runs. The poll's result expired before the next page.

**Fix.** `WaitForRecentEpoch` waits for that poll for up to 2 s, the time for which its result counts. Reads keep their 500 ms.

**Rejected.** A new poll for each page: a cut-off server would poll for every request. No notice until a poll has failed: the first page of a cut-off server would have none.

**Test.** `TestLongRoundTripIsNotReportedAsALostQuorum`, seen to fail with the timeout of reads. Only the script covers the call in `CheckFreshness`.

**Script, one run.** 0 of 8 pages. It passes with `--control` too.

**Cost.** A page or `/v1/status` of a server that is cut off can take 2.5 s instead of 1 s.
