# Reads from one slow mirror blocked a gateway's other reads

**Found by** the read path's second tester, a model: `reads-review/slow-mirror-blocks-gateway`. The [request limit for slow links](get-collapses-on-slow-downlink.md) caused it.

**Cause.** Timeouts at one mirror were attributed to the reader's link. The limit of 4 requests applied to every server, and that mirror's requests occupied it.

**Fix.** The limit applies only to operators with such a timeout, until three have had one within 5 minutes. A request to an idle server waits only at three times the limit.
Within a tier, a job prefers a candidate for which it need not wait.

**Rejected.** Always admitting one request to an idle server: on a slow link, that is one request for each server of the archive. Never extending the limit: each operator would cost a wave of timeouts.

**Repair.** Repair uses the same scheduler, and `blocksRequest` does not look at urgency, so by reading the limit blocked it too and the fix covers it. No repair was run.

**Tests.** `TestSlowMirrorsBlockNoRequestToOtherOperators` and `TestManySlowMirrorsLeaveOneRequestToAnIdleServer`, seen to fail with the two exemptions disabled.
`TestManySmallReadsCompleteOnASlowLink` runs with 1 to 100 mirrors.

**Scripts, one run each.** 287 reads of healthy files, the longest 0.1 s, against the tester's 65 and 25 s. It passes with `--control` too. `clients/get-collapses-on-slow-downlink` passes.

**Open.** Slow sole holders of three operators at once still look like a slow link: `TestKnownIssueThreeSlowOperatorsLimitOtherReads`. Operators in hints are unsigned, so one mirror might also pose as three (not run).
