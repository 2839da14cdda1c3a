# Lost files starved the search for a recoverable one

An audit and storage tester, a model, read it from the code. A file whose only holder is neither ranked nor a claimant needs a search of all servers.

**Cause.** Retries for lost files took the [budget for failed searches](partition-multiplies-requests.md) as fast as it grew.

**Fix.** A server remembers each file's last failed search. A first search may overdraw the budget by 4,096 servers. So may a repeat that is due, and repeats become due at half of the budget's rate in total.
A repeat reserves its cost when it starts, since concurrent ones would otherwise use the overdraft.

**Test**, seen to fail without the fix: `TestLostFilesDoNotStarveTheSearchForARecoverableFile`, with 600 lost files among 17 servers.

**Cost.** The burst of failed searches doubles, and their rate is unchanged. The wait is bounded, but not by 2 minutes: by the code, a turn comes every 2 x files x servers / 256 s.
