# A gateway that reached no server stalled cached listings of a past epoch

Found by the second reviewer, a model (`second-review/offline-gateway-stalls-cited-listing`). **Partly fixed.**

**Symptom.** With every server paused, a cached listing of a past epoch waited 12.8 s in each period of 23 s. Release 420af68 answers in 2 ms, since it does not look for later retirements.

**Cause.** A failed confirmation spares reads the wait for 10 s. The background retry takes longer than that beside silent servers, and recorded nothing when it failed.

**Fix.** After a failed confirmation, a request for a past epoch does not poll while the retry runs, or for 10 s after one that got no answer, if the root is cached.
Such requests start the next retry. The epoch stays unconfirmed. Reads of live files are unchanged.

**Rejected.**
- Skipping the poll whenever the last attempt has failed: after an idle day, the first listing would omit retirements although the servers are back.
- A shorter timeout for the first poll: a client on a slow link, or with several dead seeds, would list retired files as live.

**Test.** `TestCachedListingOfAPastEpochWaitsForSilentServersOnlyOnce`, seen failing without the fix.

**Open.** The first listing of an outage still waits, as does the first after 10 s in which no retry ran (`TestKnownIssueFirstCachedListingWaitsForSilentServers`).
So the script **still shows its bug**: one listing of 12.8 s in 55 s. It passes with `--control`.

**Cost.** When the servers return, listings stay unconfirmed until a retry succeeds.
