# The soak

The problem: the only earlier soak ([promise-check.md](promise-check.md), run J) was not on the final commit, needed a cluster and
throwaway scripts, and had no criterion for "levels off". Its disk grew throughout, and was level only for 10 minutes.
The author of this one wrote no product code. `make soak` repeats it ([method](../docs/development/checking.md#the-soak)).

## Criteria

These were committed before the first full-size run. The 45 minutes after the scheduled faults are five windows of 9 minutes.
Windows 0 and 1 have writes, window 2 lets their effects end, and windows 3 and 4 have only reads and churn. Each of 34 servers counts with its median in a window.

| Resource | Windows | Limit on the mean | On each server | Why |
|---|---|---|---|---|
| Resident memory, goroutines, descriptors | 0 to 1, 3 to 4, and 0 to 4 | +10% | +50% | The first pair finds a leak for each write, and the last a slow one: 10% in 36 minutes |
| Objects and trees | 3 to 4 | +1% | +25% | Without writes, only surplus copies can add bytes. The design allows them, but they are not level |
| Ledger | 3 to 4 | +2%, and 14 KB an epoch | +25%, and the same | 14 KB is the largest certificate of docs/design/storage.md |
| Other files | 3 to 4 | +5% | +50% | |

Two more rules separate growth that is accounted for from growth that is not:

- At the end, every object and tree is named by the hash of a file that the test wrote, and no temporary or quarantined file remains.
- In window 4, each ledger is within the sizes of docs/design/storage.md: (420 bytes a file + 8.9 KB an epoch + 18 MiB) / 0.7.

Every rule of the history checker must be exercised and kept in both records. No generated read may return wrong bytes. None may fail,
except from the kill of all servers until 75 s after their restart: the earlier check measured up to 65 s. Those failures are counted and reported.

## The runs

All runs have 306 server processes, the clients and the checker on one virtual machine with 125 GB of memory, on loopback. Other work ran on its remaining cores.
The cluster of the earlier check had 85 cores for the same number of servers, and 18 for the clients. Runs A to C share seed 7411, and are exploration. D and E have seed 92653. Only run E is a complete soak.

| Run | Product | Cores | File systems | Sweep interval | Length | Failed generated reads: around the kill of all servers; elsewhere | Violations |
|---|---|---|---|---|---|---|---|
| A | 92a8563 | 24 | One ext4 | 1.5 s | Aborted at 8 minutes | 1,005,781; 2,345,266 | P4, 11 and 6 times, with waits of up to 164 s |
| B | 92a8563 | 24 | A tmpfs each | 6 s | Aborted at 10 minutes | 881,463; 3,572,043 | Read after publish, 3 times. I2, 1 cheat |
| C | 58c51fb | 24 | A tmpfs each | 1.5 s | Ended at 22 minutes, to free the machine | 676,553; 2,581,723, all but 3 before the generators' priority took effect | None, but for one false report of P2 |
| D | 4d35f79 | 30 | A tmpfs each | 1.5 s | Ended at 28 minutes, for a fix | 109,013; **1** | None. I2 for 1 cheat while the record was 18 minutes long |
| E | fd5c050 | 30 | A tmpfs each | 1.5 s | 62 minutes | 132,060; 0 | **I2**, for `receipt-without-claiming` |

None of A to D delivered a wrong byte or excluded an honest server. None reached the final read or the windows.
In C, P4 was kept in 191 and 168 cases although the machine was saturated, and I2 for all 60 cheats. Its generators got nice -15 at second 378.

## Results of run E

`make soak SOAK_SEED=92653 SOAK_FLAGS=-soak-tmpfs` on fd5c050. It repeats the seed of D, whose failure that commit addresses. The machine was shared.

**It fails on one rule, I2.** The other 20 are kept in both records, of 3,765 s and 223 honest server-hours, and every resource criterion is met.

| Promise | Cases in the two records |
|---|---|
| P1: exclusion only on evidence, and within 60 s; offline is unverified | 14 exclusions, none false; 1,902 and 1,906 |
| P2: one root; no epoch without a quorum | 425,138 and 425,274; 1 partition |
| P3: saved until retired; final reads | 139,761 and 133,212; 801 and 785, and all 45,000 bulk files |
| P4 | 166 and 196. The median is 15 and 12 s. The maximum is 54 and 225 s, with the time without any reachable holder |
| P5 | 176,290 and 180,412, and 74,413,599 generated reads without a wrong answer |
| P6 | 13 droppers, the last after 325 s |
| I2: cheats stay excluded or unverified | **Violated** by 2 of 60 cheats, which are verified in 27 to 30% of the polls |
| Read after publish; no read after retire | 128,640 and 137,657; 84,647 and 75,842 |

132,060 generated reads failed, all in seconds 40 to 49, at the kill of all servers. 99.56% met their deadline of 0.5 s. No server exited by itself.

34 servers ran for 61 minutes without a restart. Means of their medians, with the largest sample in parentheses:

| Window, from minute | Resident MB | Goroutines | Descriptors | Objects MB | Ledger MB | Other MB |
|---|---|---|---|---|---|---|
| 0, 17 | 140.6 (163) | 282 (492) | 1,075 (1,477) | 41.32 | 30.7 | 1.55 |
| 1, 26 | 136.8 (158) | 284 (572) | 1,081 (1,473) | 49.33 | 38.0 | 1.55 |
| 2, 35 | 136.4 (152) | 267 (489) | 1,056 (1,412) | 52.89 | 40.8 | 1.55 |
| 3, 44 | 137.3 (150) | 266 (483) | 1,048 (1,442) | 52.90 | 40.1 | 1.55 |
| 4, 53 | 137.8 (150) | 268 (502) | 1,048 (1,407) | 52.90 (134) | 39.7 (50) | 1.55 |

Written files account for all 229,736 of their objects and trees. Objects grow from 4 to 35 MB in the partitions, and that surplus stays.
Memory rises by 1% from window 2 to 4. That is within the criterion, and an hour cannot tell it from a slow leak.

Evidence to exclusion, from the servers' logs: from the first acceptance of the evidence to the exclusion on each honest server that was running on the same side.
For 14 cheats and 1,967 exclusions, the median is 0.08 s and the p99 1.8 s. The last server took 0.72 s in the median, and 4.66 s at worst, which misses the goal of 2 s.

**The I2 violation is open.** A `receipt-without-claiming` cheat is verified again about 15 minutes after the writes end, and a second one after 17. It can cheat only in an upload, and
[its failure lasts 20 minutes](../docs/design/audits.md#protocol-violations), so the inferred cause is that expiry. The rule has no exception for it, and no earlier run had more than 12 minutes without writes.
I did not change the rule. The proposal, for an independent review: judge the `receipt-` kinds until 20 minutes after their last receipt, as `false-repair` is judged for its penalty.
Until then, `make soak` is expected to fail on this rule.

Not checked: silent partitions, the loss of unsynced writes, real disks, membership changes, purges, deletion after 30 days, and the deletion of surplus copies or certificates.
Under churn, the rule "reads succeed" judges errors only for the recorders' first 256 files.

## What failed, and why

| Run | Observation | Cause | Change |
|---|---|---|---|
| A, B | The machine is 100% busy in the first partition | `/v1/status` ranked the operators of every short shard on each call: 80 ms, under the planner's lock. It was 38 to 69% of the servers' CPU time in A, and 33% in B | Product: 58c51fb. In C it is 12%, at four times the polls of B |
| A | 530 threads wait in `start_renaming` | Linux has one lock for the renames between directories of a file system. Separate machines do not share it | Test: `-soak-tmpfs` |
| A, C | A server does not exit within 60 s of SIGKILL | SIGKILL ends the watchdog, and a thread at idle priority then gets no CPU time. The process keeps its ports and its lock | The product documents it. The test network now resets the priority, since the wait delayed the schedule and the record |
| B | A server on a link with 2 s of latency answers 404 for acknowledged files, 30 epochs behind | It could not ask the voters in time, and took that for absence | Product: 503 |
| B, C | A `replayed-evidence` cheat that was caught in a partition is verified again after it, for 18 s in B | The [documented limit](../docs/design/threat-model.md#misconduct-that-stays-undetected). It exceeds 3% only in a short record | None |
| C | The generators get 1.3 cores, and almost every read fails | They compete with 400 runnable server threads | Test: generators run at nice -15 |
| C | P2 reports "the epoch rose from 102 to 104 without a quorum" | A fault of the test. Both epochs are dated 1 s before the kill. Restarted servers showed them while the record still had them down, since 306 starts took 7 s | Test: an outage ends when the start is requested |
| D | One generated read of 2.5 KB timed out in the first partition, after 404s and refusals from at least 12 servers. 8 running honest servers on the large side had the file | Inferred: the client had its holders from a small side, and searched the others too slowly | Product: fd5c050 |
| D | A `forged-evidence` cheat that was caught in the last partition is verified on its side for 79 s | The same documented limit. It was 5 to 6% of the polls at minute 18, and under 3% at minute 28 | None |
| D | "No epoch without a quorum" is not exercised | A fault of the schedule: random sides leave most operators on each side. In A and C only the late record of the restart had exercised it | Test: a partition of whole operators. In D it was injected by hand |

The tmpfs makes `fsync` free, so the times of repairs and saves are optimistic, and no real disk fills. The partitions refuse connections at once.
The generators' priority favors them, so their latencies and their recovery after an outage are optimistic too.

Wrong guesses:

- A trial of 20 s without faults used about 19 of the 24 cores, and I took that as enough headroom. Cheats, churn and a partition need more.
- I first blamed the idle priority for the server that did not exit, then the rename lock alone. Run C, without that lock, showed that the first guess was right too.
- I slowed the sweeps to 6 s for run B. That changed a failing test's workload and weakened its rules, and it did not even end the saturation. It is reverted.

The tmpfs, both priorities, the end of an outage and two changes of rules were reviewed independently: I2 and P6 no longer count a possible timeout as the detection of a cheat.

## A key in two processes

In derived mode the checker infers "offline" from the silence of a server's planned URL. If a second process with that key takes over at another URL, the key is
rightly verified, and the checker reports a violation. The soak declares its faults and has no such key, so it was fixed only later, and tested on synthetic records (`TestKeyThatAnswersAtAnotherURLIsNotOffline`). The fix: the observers already fetch each server's
`public_url`. Record it when it differs from the plan, poll that URL too, and count a key as offline only if all of its URLs are silent. That keeps the rule as strict, whereas an exemption for the key would not.

## With the scheduler

Seed 9104, 306 servers, 32 vCPUs. Neither run lasted the hour, and both failed. Builds and tests ran beside both at times, and a profile of 10 s beside the second.

| Commit | Length | Result |
|---|---|---|
| a335216 | Stopped after 18 minutes | 17 reads were refused or failed in the first partition, by [false capacity estimates](pacing.md#false-estimates) |
| 82d3858 | 26 minutes | No wrong answer in 31 million reads. P1 to P6 and the resource limits were kept. Two rules failed, below |

- 8,143 reads failed between minutes 4 and 6, in the first partition. The one that the log shows was a timeout. The median was 12 ms instead of 0.7, so the machine
  was probably out of CPU: a read costs it about 1.7 times what it did. That the first run had fewer failures there is unexplained, so the fix may have contributed.
  A later profile of 40 servers was flat, apart from 17% for `/v1/status`.
- I2: both `outsource` cheats were verified in about 71% of the views, after 20 and 22 minutes of cheating. Partitions filled about half of that time. The cause was not investigated.
  No honest server was failed for its conduct, in 96 server-hours.

### The failed reads

Seed 9104 on rented machines with 32 vCPUs. The first was slower, and lost up to 9 vCPUs to its host at the start, so the two rows do not measure the changes alone.

| Code | Length | Failed reads outside the kill | Peak memory |
|---|---|---|---|
| 39e945f | 6 minutes | 59,674 in the first 20 s, and 39,531 from second 240 | 49 GB |
| With the changes below, and a cheaper small read | 14 minutes | None. The slowest took 8.6 s of the allowed 10, at second 240 | 55 GB |

At second 240 all clients are replaced by cold ones, just as the first partition's repairs begin.

| Cause | Change |
|---|---|
| The sweeps made every server scan all shards every 2 s: 1.7 to 3 cores | The interval grows with the shards that have files, to 15 s. The checker sees the shards at risk that much later |
| A cold client sent a lookup for every read until its pages arrived. The generators' CPU time rose from 7 to 11 cores | 128 lookups at a time |
| That limit alone failed 2,671 reads at second 600 of a half-size run, where lookups waited for servers on the side that was behind | A slot times out after 0.4 s, and a first holder map that omits many seeds is merged with further ones |
| That timeout removed the bound when every answer took over 0.4 s | It applies only once another read has been faster, and to 16 probe slots. The others time out after 2 s. No soak has run with this rule |
| Every server ran 32 repair fetches, whatever the CPU pressure | 8, unless a shard depends on this server for its first new copy |
