# Silent servers of one subnet starved the audits of others

**Found by** the core tester, a model: `core3/silent-subnet-starves-audits`. Beside 700 operators of one prefix whose public URL never answered, 1 to 3 of 6 honest servers were unverified.

**Cause.** An auditor runs 128 audits at once, and 32 for each operator. That limit did not merge the operators of one prefix.

**Fix.** It does.

**Test.** `TestSilentOperatorsOfOneSubnetDelayNoOtherAudit` failed without the fix.

**Cost.** At most 32 servers of one prefix are audited at once.

**Open.** Four prefixes with many silent servers can still take every slot: `TestKnownIssueFourSilentOperatorsTakeEveryAuditSlot`. A fix is left to try: reserve a slot for each operator.
