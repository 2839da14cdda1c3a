# Each request for a deleted directory read its whole history (narrowed)

**Found by** a model tester (`limits/deleted-directory-miss-scans-history`). Each 404 for a directory of 150,000 deleted files took 260 ms of the server's CPU time.

**Cause.** The answer is 410 if any path in it was retired, and a page's summary does not tell retired entries from deleted ones.

**Fix.** The ledger keeps the results of 1,024 long searches until their directories change, and runs one such search at a time.

**Test,** seen to fail: `TestSearchOfADeletedDirectoryIsRepeatedOnlyAfterAChangeInIt`.

**Cost.** The first request for another deleted directory waits for a search in progress.

**Open.** The script still shows: its 40 requests take 8.3 ms each on average, against its limit of 2.8 ms, since the first one searches. `ls` fetches all those entries as its proof, which took 370 ms.
`TestKnownIssueFirstSearchOfADeletedDirectoryReadsItsHistory` shows the first search. A count of retired entries in each summary would fix both, but changes every root, and so needs a new format.
A local index of retired paths would fix the server alone, and needs a migration of every ledger. Neither was tried.
