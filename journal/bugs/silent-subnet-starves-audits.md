# Silent servers of one subnet starved the audits of others

**Found by** the core tester, a model: `core3/silent-subnet-starves-audits`. Beside 700 operators of one prefix whose public URL never answered, 1 to 3 of 6 honest servers were unverified.

**Cause.** An auditor runs 128 audits at once, and 32 for each operator. That limit did not merge the operators of one prefix.

**Fix.** It does.

**Test.** `TestSilentOperatorsOfOneSubnetDelayNoOtherAudit` failed without the fix.

**Cost.** At most 32 servers of one prefix are audited at once.

**Four such prefixes** could still take every slot. An operator without a running audit is now exempt from the limit of 128, so the bound is the 1,024 assignments.
`TestFourSilentOperatorsLeaveEachOtherOneAnAuditSlot` failed without that.
