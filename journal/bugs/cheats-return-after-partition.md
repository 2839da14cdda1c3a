# Cheats that are caught in a partition return after it

The [soak runs](../soak.md) showed evidence cheats verified for 18 s and 79 s around a partition. In the simulated mesh, a cheat that
5 auditors had failed for misconduct was verified 2 s after the partition ended.

**Cause.** The other side supplies most of its auditors and has seen nothing. They pass it at once, and publish a violation only at the end of a round.

**Fix.** When 4 operators come back online with verdicts on one server's violations, an auditor watches that server for one round before its first pass.
A cheat that goes on violating is failed on the auditor's own observations by then. The wait is counted once for each first pass, so accusers cannot renew it.

| Rejected | Why |
|---|---|
| Inherit the failure itself | A few Byzantine operators can be all auditors on a small side, and can fake a partition by going silent. They could frame any server for 10 minutes |
| Wait after any one accusation | One liar would delay every first pass |

**Tests.** `TestMisconductThatIsDetectedInPartitionStaysUnverifiedAfterIt`, seen to fail without the fix. Its first version failed in 2 of 25 runs with
the fix: after 3 minutes of partition only 3 auditors had published the verdict. With 5 minutes, it passed 120 of 120 runs.
`TestAccusersThatKeepReturningDelayFirstPassAtMostTwoRounds` bounds the cost. The soak was not run again.

**Cost and remainder.** Four colluding operators can delay a server's first pass by up to two rounds. A cheat still returns if it stops violating, if it violates
less than three times in a round, or if fewer than 4 operators failed it. A false receipt or repair report from the partition is not taken over.
