# One operator made every honest server unverified

**Found by** the core tester, a model: `core3/one-operator-unverifies-all-servers`. 24 servers of one operator took turns as its auditor, and each listed false open challenges. After 60 s no honest server was verified.

**Cause.** Auditors took over the samples of up to 32 recent auditors, with a limit for each server. That exceeded the target's rate limit, and its refusal counted as an open challenge.
The rules that need several auditors' verdicts counted those servers apart too.

**Fix.** The tracker lists one verdict for each operator, and the limit on samples is for each operator.

**Tests.** `TestOperatorThatRotatesItsServersHasOneVerdict` and `TestServersOfOneOperatorShareTheLimitOnForwardedSamples` failed without the fix.

**Cost.** None.
