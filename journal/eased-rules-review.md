# Review of the rules and tests that were eased after a failure

A model that wrote none of them judged each from the code. The verdicts are model-labelled. The IDs are those of the [admitted limits](admitted-limits.md).

| ID | What was eased | Verdict | Reason, or the test of the restored rule |
|---|---|---|---|
| J53 | Refusals in a burst | Justified | Demand above the links cannot be served |
| | No bound in the 10 s after it | Too weak; restored | `TestRefusedShareIsBoundedAfterABurst` |
| | A 429 excuses a library read | Too weak; restored | `TestRefusalIsPermittedOnlyUnderEveryCondition` |
| | One busy mirror suffices | Justified | The others may be offline, and the share is bounded |
| J54 | A timeout is no detection | Justified | Honest servers have them too, and no deadline moves |
| | 15 minutes for `outsource`; 10 for `false-repair`; 5 more for `receipt-without-claiming`; no rule for `receipt-failing-spot-check` | Justified as rules | They match the product's documented limits (J19, J21, J41), which stay open. The 5 minutes now end at a false receipt: `TestSignerMayReturnAfterALossButNotAfterAFalseReceipt` |
| | No deadline for five kinds | Too weak; not restored | One that is never detected is only undecided. The cheats would have to record when they lie |
| J55 | "Not found" after an unacknowledged deletion | Justified; tightened | The deletion may be certified. The checker now requires the read by epoch: `TestFinalReadAllowsForAnUnacknowledgedDeletion` |
| J56 | Generators at nice -15 | Justified | It raises the load |
| | A tmpfs for each server | Justified | Real servers share no rename lock. That soak says nothing about disks |
| | The cache is outside the growth rule | Justified | A cache grows up to its size, which is checked. A leak below that stays unseen |
| | Any read may fail for 75 s after a restart of all servers | Too weak; not restored | The limit comes from a result, not a promise. A new one needs soak runs, and none was made |
| J59 | A broken lease is missed | Too weak; fixed | See below |
| J60 | One reset suspends "reads succeed" | Too weak; narrowed | It excuses only its own server. Two servers still suspend the rule: `TestOneUndeclaredRestartExcusesOnlyItsOwnServer` |
| | An honest server may be unverified for 11 minutes | Too weak; narrowed | It gets 4 minutes unless an audit found a file missing: `TestOnlyMissingFilesJustifyTheLongerRecovery` |
| | Holders of 256 files; no purges or `/v1/challenge`; excused plain errors | Too weak; not restored | These need more in the record |
| J61 | False violations | Justified | They fail a correct mesh, and hide nothing. That of a key in two processes was fixed since |
| J62 | CI is too brief for a deadline | Too weak; restored | `TestDeadlinesHoldUnderLastingFaults`. P6's deadline is still longer |
| | No overload, lost writes or `ENOSPC`; few Sybils; skipped suites | Too weak; not restored | Only the upgrade tests have joined CI |
| J63 | 10 minutes for the publish order test | Justified | It asserts an order, and 45 s measured the machine's load |
| | `omit-file` lies without a turn | Justified | It first waits 2 minutes at any acceleration |
| | The churn test counts later | Justified | It had counted from verdicts that were no majority. Its limits are the same |
| | The scheduler's tests have no slow start | Too weak; restored | The fixture has the product's window. Five tests whose expected values assume a full window ask for it |

The changes of J53 and J60 ran only on synthetic records.

## The changes of ba4d08d

Another model, which wrote neither, judged these from the code.

| Change | Verdict | Reason |
|---|---|---|
| The upgrade test excuses a restarted server's missed audits | Justified | An audit during a stop must fail, and its verdict arrives at a random time. The earlier wait accepted any state of any server; this one fails on another server or cause. The two pass lifetimes afterwards are unchanged |
| The checker accepts a `Get "URL": ` prefix | Justified | The anchored list of errors after it is the same, and applies only to a stopping server that sent no byte. A timeout with the prefix is still a violation |

## Leases

There were three reasons for the miss.

1. On loopback a server has an epoch before its publisher does. `TestLeaseOfALaggingServerHidesNoSavedFile` gives four servers a slow disk.
2. A read that started in the millisecond of the acknowledgment counted as concurrent. In the first run, that hid 4 of 5 false 404s. The recorder now waits 1 ms, which tightens every rule on stale reads.
3. The misses kept each lease fresh. Three more servers now let theirs expire, and each server gets a plain read by path.

## Temporary mutations

| Mutation | Result |
|---|---|
| A server ignores its lease's keys | The earlier schedule passed. The lease test failed 3 of 3 runs, with 22 violations each |
| A lease never expires | It failed 3 of 3 runs, with 4 to 6 violations |
| A voter commits before its grants expire | It failed 2 of 3 runs |
| The repair plan stops changing at the first exclusion | The deadline test reported 65 violations of P4. The earlier schedule failed only as "not exercised" |
| No server is assigned any shard | No violation, since a count of 0 starts no deadline. The deadline test therefore requires a case of holder credit |

The unaltered product passed `test/promises` in 12 of 12 runs with the race detector, 6 of them after the last change. The package takes 3 minutes instead of about 1.
