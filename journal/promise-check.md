# The independent promise check

The problem: the tests of each package are written by its author, and none runs more than 256 servers, above which the
product signs fewer early attestations, waits longer for repairers and runs its control work at idle priority. This check
judges only what clients sent and received ([method](../docs/development/checking.md)). Its author wrote no product code.

## The promises and what checks each

A *rule* is one of the checker's, and runs in every recorded run. Tests in `test/` run real processes; the others are unit tests or simulations.
The list comes from the design's promises, the README and `docs/`.

| Promise | Rule | Tests with real processes | Other tests |
|---|---|---|---|
| P1: exclusion only on evidence, within 60 s; offline is unverified | 3 rules, and the logs | `TestP1…`, `TestEveryCheatLosesItsHolderCredit` | `evidence`, `gossip`, the JavaScript verifier |
| P2: one root per epoch, and none without a quorum | 2 rules | `TestP2…`, `TestACheatingVoterIsExcludedAndNoSaveIsLost` | The simulator's `agreement` and `operator-quorum`, with mutations |
| P3: saved until retired | 2 rules, and `get -r` of every file | `TestP3…`, `TestAPublishResumesAfterTheWholeMeshIsKilled` | `durability`; power loss at every write in `ledger`, `objectstore`, `holdings` and `voter` |
| P4: repair starts within 2 minutes, and finishes | 2 rules | `TestP4…`, `test/mesh/repair_test.go` | `repair`, `repairer` |
| P5: right bytes or an error, also through a gateway | 1 rule, and the generators' SHA-256 | `TestP5…`, `TestThirdPartyClientsGetTheRightBytesDespiteALiar` | `content`, `download`, `gateway` |
| P6: a 1% dropper is caught | 1 rule | `TestP6…`, the audit study | `auditor` |
| I1: no evidence against itself | The first rule of P1, under disk and clock accidents | `TestAServerRecoversFromEveryAccidentByItself`, `TestASecondProcessWithAVotersKeyExcludesNobody` | `no-self-evidence`, `challenge` |
| I2: a cheat is excluded or unverified, with no credit; accusations are no evidence | 3 rules | `test/mesh/cheats_test.go` | `audit`, `auditor`, `misconduct` |
| I2: such a cheat gets no reads | None | None | `download` and `api` test the order and the list of mirrors. An unverified server is still asked when the verified ones fail |
| I3: counts are per operator | Holder credit only | `test/mesh/sybil_test.go`, `sybil_keys_test.go` | `membership`, `placement`, `gossip`, `transport` |
| I4: reads, audits, exclusion and repair need no quorum | P1, P4 and "reads succeed", with declared partitions | `TestP4RepairStartsInTimeWithoutAQuorum` | `client` |
| I5: safety needs no clock | All, with one server 5 hours ahead | The clock accidents | The simulator; `TestRetentionIsMeasuredInCertifiedTime` |
| Read after publish, no read after retire, no older epoch | 3 rules | `TestLaggingServerAnswersFromTheNewestEpoch`, `TestResumedServerServesNoRetiredBytes` | `catalog`, `catchup`, `client` |
| Epochs advance, writes finish, reads succeed, honest servers are verified | 4 rules | `test/promises` | The simulator's `liveness` |
| Listings are complete; save certificates verify offline | "Saved until retired" | `test/walkthrough` | `manifest`, `saveproof`, the JavaScript verifier |
| A URL with an epoch never returns other bytes | None | Only `get --epoch`, in `test/walkthrough` | `gateway`, `catalog` |
| Ranges, conditional requests, Metalink; curl, wget, rclone and aria2 | Single ranges only | `test/mesh/http_clients_test.go` | `gateway` |
| `get` resumes, writes nothing outside its output, and `--delete` removes retired files | None | None | `cmd/mirrormesh` |
| Retention for 30 days, purge, never while a path is live | None | `test/mesh/lifecycle_test.go`, accelerated | `holdings` |
| Admission, key rotation, vote takeover | None; runs E to H and J performed the first two | `TestOwnerAndOperatorsFollowTheManual`, `TestARotatedKeyLosesItsPowerAndTheNewOneHasIt` | `membership`, `voter`, the simulator |
| Quota, caps and blocks never fail an audit | None | `test/walkthrough`, `TestCappedAndBlockingServersStayVerified` | `holdings`, `gateway`, `bandwidth` |
| Drain ends only when others hold the files; adoption changes no file | None | `TestDrainWaitsForTheNewCopies`, `TestAdoptMakesNoSecondCopyAndNeverChangesTheTree` | `repair`, `holdings` |
| Surplus is deleted only if enough better-ranked operators hold it | None | None | `repair`, `holdings`, the simulator's `operator-count` |
| Every input has a limit | None | `TestEveryInputIsRefusedPastItsDocumentedLimit` | Fuzz targets |
| Stored data opens, and a rolling upgrade works | All, in the upgrade test | `test/compatibility`; the upgrade only with `-release` | Golden files |
| The README's commands, installation, HTTPS, nginx and IPv6 | None | `test/walkthrough` | `publictls`, `doctor` |
| Memory, disk, goroutines and descriptors level off | None | The [soak](soak.md) | `TestOnlyTheManifestGrowsUnderSteadyPublishing` |
| The figures of `docs/development/performance.md` and `docs/development/scale.md` | None | The benchmarks, which assert no speed | |

Nothing checks a server on macOS or a client on Windows beyond compiling them, the systemd unit under systemd, a public ACME authority,
or the recovery from a quorum that is lost for good.

## The third check, after 92a8563

**One criterion is violated on the last commit that ran, fd5c050:** generated reads time out when cold clients start just after a partition heals.
Every rule of the checker was kept. No run on separate machines lasted an hour; see [soak.md](soak.md) for the soak.

### The runs

306 servers with the default policy, 34 of them Sybils, run on 17 virtual machines of 4 cores (5 in the second check), in three sites with round trips of 40, 90 and 120 ms.
Traffic crosses tunnels, and processor speeds vary. Three client machines of 6 cores make 20,000 reads/s of 90,000 files, each compared with its SHA-256, from 24 clients
that are replaced by cold ones every 130 s. Each also runs a recorder with 60 reads and 1 write a second and 12 observers. 28 servers are offline, 7 of which change every 30 s.

| From second | Fault |
|---|---|
| 30 to 630 | 44 cheats of all 41 kinds start, 7 of them inside a partition, and 15 Sybils withhold gossip. Up to 5 servers are paused, and 9 have a disk or clock accident |
| 42 | Power loss of all server machines for 5 s, which drops unsynced writes, during a publish of 30,000 files. Three more recorders start 1 s after the restart, for 120 s |
| 170 | Power loss of 3 machines for 45 s, during a publish of 15,000 files |
| 275 | A silent partition of 242 s, with sides of 8, 3, 3 and 3 machines |
| 569 | A silent partition of 210 s between the three sites. Neither partition leaves a quorum |
| 819 | One machine is cut off silently for 90 s, while the others certify 15,000 files |

| Run | Commit | Seconds; honest server-hours | Checker violations | Generated reads; wrong ones | Failed: around the total power loss; elsewhere | Late elsewhere | Core-hours |
|---|---|---|---|---|---|---|---|
| M | 4d35f79 | 2,517; 153 | 0 | 49,409,084; 0 | 92,646; **3,257** | 1.2%, and 2.3% of the first 1,040 s | 64.0 |
| N | fd5c050 | 1,065; 65 | 0 | 20,800,124; 0 | 144,137; **1,066** | 1.9% | 29.1 |

M had a new seed and new data, and was planned for 61 minutes. It was ended at minute 42 to repeat its faults on two fixes of the client. N is that repeat, on a fresh mesh with the same seed, data and schedule.
Its second heal came 0.9 s later, and the times of its first five faults are the planned ones, which may be 2 s early. A trial of 3 minutes with 78 servers, on 92a8563, took 0.9 core-hours.

### Results

All 6 records of each run were checked with declared and with derived faults. The long ones exercise all 21 rules. The counts are those of one long record, with declared faults.

| Promise | N | M |
|---|---|---|
| P1, I1: exclusion only on evidence, and within 60 s | 15, all of cheats | 15, all of cheats |
| P1: offline is unverified | 702 | 1,143 |
| P2: one root; partitions and outages without a quorum | 125,280; 3 | 287,015; 3 |
| P3: listed files; final reads of the three recorders | 17,868; 1,179 | 69,448; 2,168 |
| P3: files that `get -r` returned, which is every file | 151,749 | 152,740, with 28 servers offline |
| P4: repair starts; finishes | 193; 227, and 5 undecided at the end | 199; 235 |
| P5: recorded reads | 51,625 | 118,643 |
| P6: droppers caught, of 13 | 13 | 13 |
| I2: cheats stay excluded or unverified, of the 58 that are judged | 58 | 58 |
| I2: no honest server fails for conduct; I2, I3: holder credit | 5,609; 16,840 | 13,880; 36,259 |
| Read after publish; no read after retire; no older epoch | 43,632; 16,515; 120,664 | 95,299; 49,450; 277,715 |
| Epochs advance; writes finish; recorded reads succeed; honest servers are verified | 521; 631; 60,225; 9,601 | 1,745; 1,463; 144,930; 13,729 |

No server crashed, and each machine kept over 100,000 free inodes. At the end of N, a repeated publish found all 150,300 generated files in the manifest with the right hash.

The first three rows below come from the servers' logs: from the first acceptance of the evidence to the exclusion on each honest server that ran on that side from 10 s before until 10 s after.
The others are upper bounds from polls, as a range over three recorders. Repairs include time without any reachable holder, for which P4 has no deadline.

| Seconds | N: samples | Median | p99 | Maximum | M: median | p99 | Maximum |
|---|---|---|---|---|---|---|---|
| Evidence to exclusion, without a partition | 1,619 | 0.23 | 0.77 | 1.3 | 0.18 | 0.72 | 1.5 |
| The same inside a partition | 348 | 0.27 | 2.4 | 3.7 | 0.36 | 3.7 | 5.1 |
| From the heal to exclusion on the other sides, range over the cheats | 1,113 | 1.2 to 4.0 | 3.8 to 10.7 | 11.7 | 0.9 to 2.8 | 2.8 to 6.8 | 9.2 |
| Evidence to exclusion on every connected server, by polls | 15 | 3.2 to 3.5 | | 12 to 14 | 4.1 to 4.6 | | 17 |
| Count below 4 to a visible repair | 190 to 229 | 13 to 18 | 75 to 116 | 78 to 197 | 17 | 77 to 149 | 155 to 205 |
| Fault to a visible repair | 165 to 198 | 64 to 67 | 115 to 172 | 118 to 247 | 62 to 65 | 142 to 192 | 202 to 245 |
| The same with derived faults, so only while there is a quorum | 2 to 8 | 39 to 44 | | 39 to 52 | 37 to 38 | | 49 to 55 |

The goal of 2 s for exclusion is met outside partitions. The goal of 60 s from a fault to its repair is met only while there is a quorum.
In N, the four droppers of 1% that sign false proofs were excluded after 6 to 70 s, and the three that admit it had a loss after 32 to 34 s. `drop-parts`, which lacks far less than 1% of these data, took 430 s.

After the power loss of all servers, the last failed read was scheduled 5.5, 6.5 and 7.5 s after the restart in N, one figure for each client machine, and 4.2, 4.2 and 6.2 s in M. The second check measured 15 to 65 s.
A read fails up to 10 s after its scheduled time. In N, 49,561 of the failed reads were scheduled after the restart, and in M 32,749.

36 servers of M ran for 41 minutes without a restart. The mean of their medians, with the maximum in parentheses:

| Seconds | Resident MB | Goroutines | Descriptors | Objects MB | Ledger MB |
|---|---|---|---|---|---|
| 50 to 940, faults | (253) | (1,698) | (3,033) | (78) | (73) |
| 940 to 1,480, writes | 158 (188) | 330 (704) | 1,269 (1,773) | 58 (86) | 69 (78) |
| 1,480 to 2,020, writes | 144 (163) | 316 (682) | 1,228 (1,730) | 65 (95) | 79 (93) |
| From 2,020, no writes | 143 (160) | 299 (583) | 1,204 (1,703) | 68 (95) | 84 (93) |

The first two windows meet the [criteria](soak.md#criteria) for memory, goroutines and descriptors. The run ended before the windows that judge disk, so **it does not show that disk levels off**.
At the end of N, 6 of these servers had 74,060 objects and no temporary or quarantined file. One object was neither in the listing nor retired. Writes were still running, and it was not identified.

### Violations and failures

| Found | Criterion | What happened | Cause | Fix |
|---|---|---|---|---|
| M | No generated read fails | 3,254 reads timed out that were scheduled in the 4 s from second 780, and 3 at second 520. Each time all clients had been replaced by cold ones 1 to 2 s after a heal | Not profiled. The server machines were 76 to 100% busy. The errors name slow mirrors, lookups and the client's queue | fd5c050 changes the queue. N had no failure at second 780 |
| N | The same | 1,066 reads timed out that were scheduled from second 520 to 526, 1,063 of them on one client machine | Not profiled. Every server machine reached 93 to 99%. The errors name slow mirrors and the client's queue | **Open.** One run of each commit does not show whether fd5c050 helps |
| N, M | None: the rule excuses these | Of the recorders' plain reads in N, 1,469 timed out after 30 s, 837 got 503 for lack of a reachable holder, and 118 got 503 from a server that reached too few voters. M has 1,425, 944 and 165. Refused connections and 503 from a starting server are not counted here | They fall in the partitions and pauses. The record proves no holder that the asked server could reach | None |

The recorders' library reads failed only in the minute of the total power loss: 435 in N and 392 in M.

Not checked in these runs: admission, key rotation, purge, two processes with one key, a one-way partition, a full disk or no free inodes on a whole machine, operators that share a subnet, and deletion after 30 days.
`receipt-failing-spot-check` ran and stayed verified, as documented.

### Found by reading the manual against the product

Each was reproduced on a mesh of up to 7 servers, except the one on SHA-256 and the five sentences. This check did not repeat the reproductions after the fixes.

| Statement | What happened | Fix |
|---|---|---|
| A drain is safe only when others hold every file | With a lost ledger or `holdings.state` and no peer running, `drain` reported "all 0 objects" and "safe to switch off" for a server with 30 | cf60eed, 05987ca |
| `get -r --delete` removes retired files | It kept their partial downloads, and all of a directory that was retired whole. An empty directory at a file's name failed every run | 00d6b5c |
| `publish` succeeds only when the files are saved | For a file that every holder had lost, it reported "unchanged" and uploaded nothing | 405e546, 37e2137 |
| A purge deletes a retired file | By path it deleted only the last version | 37e2137 |
| A read by hash holds without a quorum of honest voters | The client never computed the SHA-256 | c27068f |
| Smaller ones | Plain-text errors under `/v1`; `/blake3:name` in `ls` and `retire`; a link published under its target's name; a sole operator cannot rotate its voter's key; five sentences that promised too much | Code or manual |

### Rules and fault tests that changed

The trial violated the rule for I2 twice, and both were faults of the rule. It was replaced before M (1e823d8), and a second reviewer accepted the replacement.
On the records of E, F, G, H, I and L, the old and the new rule report the same numbers of violations: 21, 16, 1, 1, 1 and 0.

| Change | As strict as before? |
|---|---|
| I2: a failed audit that may be a timeout is no detection. In the trial, a dropper that no sample had hit failed audits across a partition, and was then expected to stay unverified | Weaker for a cheat that fails only across a partition or within 90 s of an outage. Exclusions, verdicts on conduct and the deadline of 10 minutes count as before |
| I2: `receipt-without-claiming` is counted from 5 minutes after its detection. In the trial it was verified again 75 s after an audit loss | Weaker for this one kind, as the design allows a return after a loss. A second return, or no second detection, is still a violation |
| P6 ignores the same timeouts (a40611a) | Stricter |
| A declared outage ends when the start is requested (a40611a) | It relaxes "no epoch without a quorum" only for seconds in which the servers can vote, and shortens the excuse for every other rule |
| The soak gives each server a tmpfs (b329a57), resets the priority of killed threads and raises that of the generators (a40611a) | Yes in faults, load and rules. It loses the cost of `fsync`, and hides that a killed server can exit late. The longer sweep interval of b329a57 was weaker, and 35183fb reverts it |
| `TestShutdownInterruptsAStalledSource` starts its jobs only when every shard is due (4d35f79) | Yes: the same 16 stalled reads and upper bound. It no longer has shards that become due behind workers that stall for the test's hour |

## The second check, after 0422538

### The runs

Each run is a fresh mesh with the default policy, a new seed and new data: 272 servers of 68 operators and 34 Sybil servers of one more
operator, on 17 virtual machines of 5 cores in three sites with round trips of 40, 90 and 120 ms. Traffic crosses tunnels, and processor speeds vary.
Three client machines of 6 cores make 20,000 reads/s of 90,000 files, each compared with its SHA-256, from 24 clients that are replaced by cold ones every 2 minutes.
Each also runs a recorder with 60 reads and 1 write a second and 12 observers. 10% of the servers are offline and change every 30 s, and up to 6 more are paused for 1 to 4 minutes.

| Fault | Runs |
|---|---|
| A silent partition of 242 s with three sides of 18% of the servers, or 16% without the offline ones ("small sides"), after bulk publishes of 45,000 to 105,000 files | All; twice in J |
| A silent three-way partition of 210 s | E, F, G, J, L |
| Power loss of all servers for 5 s, during a bulk publish, with new recorders that publish 1 s after the restart | All but I. Twice in E to H, three times in J |
| Up to 33 cheats of 27 kinds, 15 Sybils that withhold gossip, and up to 9 disk and clock accidents | All. K and L add two colluders and an accuser that start 1 minute before the partition |
| 17 servers that are not admitted; then one admission, rotations of an operator key and of two server keys, a second process with a voter's key, and a purge | E to H, J |
| A minority partition, a one-way partition, power loss of 3 and of 2 machines, 2 machines paused for 211 s, a replaced machine | J |
| No free inode on 3 machines of the large side, through the partition | L. In J it happened by itself, on 6 machines |

| Run | Commit | Seconds; honest server-hours | P4 violations, of 3 recorders | Cheats that violate I2 | Failed generated reads: power losses; elsewhere |
|---|---|---|---|---|---|
| E | 0422538 | 983; 65 | 80 | 21 | 1,023,785; 5,334. Also 6 recorded reads |
| F | d74a88f | 875; 56 | 0 | 17 | 830,681; 239,452 |
| G | b3feba6 | 888; 57 | 2 | 1 | 640,147; 272,702 |
| H | 5aa9d8f | 559; 36 | 1 | 1 | 902,069; 0 |
| I | 3999eb3 | 366; 24 | 0 | 1 | none injected; 0 |
| J, the soak | 2ea5b2e | 3,732; 232 | 17, of 2 recorders | 0 | 620,870; 0. Also 14 recorded reads |
| K | e1f71e6 | 596; 39 | 0 | 0 | 331,579; 0 |
| L | da637b1 | 862; 56 | 0 | 0 | 210,534; 13 |

**The soak did not run on the final commit.** Two product changes followed it: b463a75 (colluders) and da637b1 (inodes). Run L repeats the check on da637b1 for 14 minutes.
A third, 28b0b50 (one more cache lookup, 3 lines), followed L and was in no run.
No run excluded an honest server or delivered a wrong byte. Records F to I and K end before the final read. Each record was checked with derived and with declared faults, as in the first check.

The I2 rule is new ([definition](../docs/development/checking.md#cheats)). Its allowances come from the documented probabilities and were fixed before the first result. One change followed:
`false-repair` was exempt until the product documented a penalty for it. A request to restart its deadline at each partition and power loss was refused.

### Results of the soak, J

The counts are those of one recorder, with declared faults: 3,732 s and 3,891 epochs.

| Promise | Result |
|---|---|
| P1, I1: exclusion only on evidence, and within 60 s | Kept: 17 exclusions, all of cheats, 6 of which started in a partition without a quorum. None false in 232 server-hours |
| P1: offline is unverified | Kept, but for the two faults of the test below |
| P2 | Kept in 432,215 comparisons and 3 partitions without a quorum |
| P3 | Kept in 132,072 listed files. The final reads of two recorders (1,975 files) and `get -r` of all 195,000 bulk files succeeded |
| P4 | **Violated** for 2 shards while a machine had no free inodes. Kept in 203 other cases |
| P5 | Kept in 180,324 recorded reads and 67 million generated ones |
| P6 | Kept for 8 droppers |
| I2: cheats stay excluded or unverified | Kept for all 48 |
| I2, I3: no honest server fails for conduct; holder credit | Kept in 17,099 and 55,743 cases, with 34 servers of one operator |
| I4: reads succeed | No generated read failed outside the power losses, and 0.38% missed their deadline of 0.5 s. **Violated** by 14 plain reads of two recorders |
| Read after publish, no read after retire, no older epoch | Kept in 140,839, 71,596 and 418,008 cases |
| Epochs advance, writes and repairs finish, honest servers are verified | Kept |
| Membership | The admitted server and both new server keys became verified. The other 16 are not in the server list |
| Two processes with one key | Unverified for `duplicate_key`, never excluded. The older one stopped signing, and was verified after its restart |
| Purge | At the end no data directory held a purged file. Retired files and live content stayed, and a purge of live content was refused |

No honest server crashed. Not checked here: deletion after 30 days, and operators that share a subnet.

| Seconds, upper bounds | Samples | Median | Maximum |
|---|---|---|---|
| Evidence to exclusion on every connected server, polled every 1.5 s | 17 | 4.5 | 16.3 |
| Count below 4 to a visible repair, time without any reachable holder included | 203 | 19 | 217 (p99 125) |
| Fault to a visible repair, the same | 179 | 69 | 244 |
| Start of dropping to detection. An open challenge after the dropper's restart counts | 8 | 16 | 31 |

34 servers ran for the 60 minutes after the last power loss without a restart. Medians over 5 minutes with the maximum in parentheses, and means for disk.
Writes ended at minute 50, and churn at minute 60.

| From minute | Resident MB | Goroutines | Descriptors | Objects MB | Ledger MB |
|---|---|---|---|---|---|
| 2 | 151 (310) | 464 (1,721) | 1,353 (3,419) | 41 | 85 |
| 7 | 163 (246) | 664 (1,338) | 1,740 (2,601) | 82 | 97 |
| 17 | 141 (207) | 269 (1,097) | 1,064 (2,567) | 107 | 89 |
| 27 | 142 (201) | 281 (1,098) | 996 (2,395) | 116 | 95 |
| 37 | 136 (164) | 276 (626) | 986 (1,643) | 130 | 96 |
| 47 | 134 (159) | 249 (590) | 956 (1,702) | 138.0 | 102.1 |
| 52 | 135 (156) | 226 (492) | 898 (1,542) | 138.6 | 102.6 |
| 57 | 135 (159) | 238 (527) | 999 (1,574) | 138.6 | 102.5 |

Memory, goroutines and descriptors level off. Disk is level for the last 10 minutes, without writes. It grows with each partition and does not shrink:
a server's share of the bulk files is about 25 MB of blocks and the writes add about 35 MB, but it ends with 139 MB. With writes, the ledger grows by 6 KB an epoch.

### Results of its last run, L

All 21 rules were kept in all 6 records, in both modes. The three long records have 387 cases of P4, 51 cheats, 17 exclusions and 1,042 final reads, and
`get -r` returned all 165,000 bulk files. No server crashed. The machines had no free inode from 1.5 minutes before the partition until it had healed.

| Seconds, upper bounds, range over 3 recorders | Samples | Median | Maximum |
|---|---|---|---|
| Evidence to exclusion on every connected server | 17 | 3.2 | 14 to 16 |
| Count below 4 to a visible repair, time without any reachable holder included | 122 to 139 | 15 to 16 | 67 to 201 |
| Fault to a visible repair, the same | 116 to 129 | 58 to 60 | 99 to 253 |
| Start of dropping to detection | 8 | 9 to 11 | 26 to 59 |

Runs E to L have 565 honest server-hours without a false exclusion, and took 309 core-hours.

### Violations and failures

| Found | Promise | What happened | Cause | Fix |
|---|---|---|---|---|
| E | P4 | On the small sides, files with 1 to 3 holders waited up to 204 s | The backlog of the first check. Jobs also ended at each silent source | 6db87b5, confirmed by F |
| G, H | P4 | A file with no holder on its side regained one, and got no copy for 170 to 180 s | The holder had missed newer files of the shard, so the shard counted as having none | 60f57a9 and 72711e1. Not seen in I, J, K or L |
| J | P4 | In the second partition with small sides, 2 shards stayed at 3 holders on the large side for 122 to 147 s, until it healed. The observers reported this 17 times | Inferred: their repairers were on a machine without free inodes, stayed verified and did not report that they were full. That machine's logs were lost. For one shard the checker reports 195 s, but a log shows a first repair after 8 s | da637b1. L kept P4 with 3 such machines on the large side. No run had that planned fault before the fix |
| J | Reads succeed | 14 plain reads got 503 or a refused connection. Each one that the checker printed went to a server without free inodes | A 503 comes from a server that cannot store the newest epoch. The refusals probably come from the fault command, which could not record its restarts there | None in L |
| E, F | I2 | Cheats of conduct were verified again, in up to 92% of the polls | New auditors had no history | b0da377, b5c6887 and f3cf409, confirmed by G |
| G, H, I | I2 | A colluder that was first detected inside a partition was verified again after it | Auditors took over only what 4 of 7 reported | b463a75, confirmed by K's three colluders |
| E | Reads succeed | 6 plain reads timed out at the start of a partition, and 5,334 generated ones, most of them during pauses | Clients waited on silent holders | 40618a2. Not seen since |
| F, G | Reads succeed | A generator with cold clients collapsed for 90 s in a partition. This was a regression | The fix above multiplied requests while the client was short of CPU | 5aa9d8f, confirmed by H to K. In L, 13 reads of one generator timed out in its first 5 s in the partition |
| All with a power loss | Reads succeed | After 5 s without any server, generated reads fail for a further 15 to 65 s. The checker's rule does not judge these | Each generator holds 50,000 reads and saturates its machine, which is 65 to 80% busy before. A profile shows garbage collection, new connections and lookups | 3962d49, 17114c5 and 7ca41bc ended the descriptor exhaustion and shortened it. **Open** |
| J | Disk levels off | Partitions left about 29,000 files on each server of a machine, against a share of 4,500 objects. 6 machines ran out of their 524,288 inodes | A server below its quota keeps surplus copies | da637b1 reports such a server as full. Surplus still stays until then |
| E | Purge | 129 copies were on disk 13 minutes after a certified purge | An upload pins its bytes for 1,000 epochs | Documented |

The 503 during an import and the stranded file of the first check did not recur on machines with free inodes. They did not occur in E either, which had neither fix, so these runs do not confirm the fixes.

Faults of the test itself:

- The checker reports "offline is unverified" for the key with two processes, in derived mode only. It polls the older process, which has stopped, while the newer one is verified.
  In J it also reports a Sybil that the fault command had failed to kill on a full disk.
- In J, one client machine was lost between minutes 19 and 27 and replaced at minute 35. Its record ends at minute 18, and the load was 13,333 reads/s meanwhile.
- At minutes 36 and 38 of J, 16 servers were wiped to free inodes. The `invalid-challenges` cheat crashed in its own wrapper, at least twice (249a15e).
- The checker sees the repair of a shard only as a reported repairer, so it can miss one that ends between two attestations.

### Fault tests that changed after 0422538

| Change | As strict as before? |
|---|---|
| `TestShutdownInterruptsAStalledSource` (6db87b5) | It was weaker, since it waited for one pending read instead of 16. After the review it waits for 16 again, with an exact upper bound |
| `TestSilentSourceCostsOneFetchAndFailsOnlyItsShard` replaces the test of a job's first timeout (6db87b5) | Stricter: exact counts, and the other shards must be stored |
| `TestOneRestartExcusesReceiptsAndSecondDoesNot` (fb8635c) | Yes. Both deadlines count from the restart as before, and an old pass no longer counts as the recovery |
| The model of claims gains partial claims | Yes for whole shards. The missing files of a partial claim have the format's limit instead |
| The auditor's harness, the Sybil test and the rest, up to 2ea5b2e | Yes: changed signatures and added assertions. The harness no longer delivers to a server that was stopped when a message was sent |

## The first check, up to 0422538

### The runs

All use the default policy, new seeds and new data. A and B have 272 servers of 68 operators on 17 virtual machines of 5 cores,
in three sites with round trips of 40, 90 and 120 ms. Traffic crosses tunnels, and processor speeds vary between machines.

| Run | Commit | Length | Load and faults |
|---|---|---|---|
| A, the soak | 983c9b8. 240 servers moved to 587922b at minute 33 and to e0e270e at minute 44, and the last 32 at minute 60 | 64 minutes, 228 honest server-hours, 4,105 epochs | 20,000 reads/s of 90,000 files (median 1.5 KiB), each compared with its SHA-256. Two to four recorders, each with 60 reads and up to 1 write a second. 10% of the servers offline and changing every 30 s, pauses of up to 4 minutes, 31 cheats of 25 kinds, 9 disk and clock accidents, 4 silent partitions (2 without a quorum, 1 one-way), power loss of 2 and 3 machines, 2 paused machines, a replaced machine, and 3 power losses of all servers, 2 of them during a bulk publish |
| B | e0e270e | 6 minutes, 26 server-hours | A fresh mesh, 6,667 reads/s, 10% offline, 8 cheats, and A's three-way partition of 210 s again |
| C, D | 587922b, e0e270e | 200 s and 150 s, 28 and 21 server-hours | 600 servers on one machine under the benchmark's 20,000 reads/s. The product's author ran these with this checker, and reported them. C found one violation, below. D found none and left two promises unexercised |

After the last fix, 4b8949d, only `go test ./test/promises -seed 4417` ran (18 servers, accelerated). It kept every promise, and does not
reproduce the stranded file.

Each record of A and B was checked twice: with reachability derived from the answers, and with every fault declared. Only the second
runs the deadlines of P1 and P4 while there is no quorum, and only it found the P4 violations.

### Results

The counts are those of one recorder that ran throughout A, with declared faults.

| Promise | Checked by | Result |
|---|---|---|
| P1, I1: exclusion only on evidence | Each exclusion's evidence verified offline | Kept: 17 exclusions, all of cheats. None false in 228 server-hours, or in B's 26 |
| P1: exclusion within 60 s | Polls of every honest server | Kept in 17 cases, 6 of them without a quorum |
| P1: offline is unverified | 8 observers | Kept. The checker reports 5 polls of one server, which the rolling upgrade had restarted while the record still declared it paused |
| P2 | Roots and parent hashes; epochs in partitions | Kept in 563,551 comparisons and both partitions without a quorum |
| P3: in every later manifest | Listings and save certificates | Kept in 120,161 cases |
| P3: the bytes survive | A final read of every live file, and `get -r` of the 165,000 bulk files | **Violated for one file** of a second recorder. All others were read |
| P4 | Holder counts | **Violated** in two partitions of A. Kept outside them, and in B's 416 cases |
| P5 | Every answer | Kept in 182,841 recorded reads and 73 million generated ones |
| P6 | 8 droppers of 1% | Kept |
| I2: no honest server fails for conduct; I2, I3: holder credit | Observers | Kept in 9,507 and 40,429 cases |
| I2: a cheat is unverified | Share of polls after its first detection | Droppers, false claims and wrong bytes were verified in at most 1.1%. Cheats of conduct came back: flood 7%, false repair 13%, withholding 21%, false verdicts 29 and 37%, false receipts 49%, replayed and forged evidence 66 and 79% |
| I4: reads need no quorum | The generators | **Violated** at 983c9b8. No failure in B's 2.1 million reads |
| Read after publish, no read after retire, no older epoch | Each read against the writes | Kept in 141,648, 75,443 and 549,498 cases |
| Epochs advance, writes finish, honest servers are verified | Polls | Kept |

Outside the two partitions without a quorum and the last power loss, 9 of 61.7 million generated reads failed and 0.38% missed
their deadline of 0.5 s. No server crashed. Not checked here: Sybils, admissions and key rotation, deletion after 30 days, and two copies of one key.

| Seconds, upper bounds | Samples | Median | Maximum |
|---|---|---|---|
| Evidence to exclusion on every connected server | 17 | 1.6 | 9.4 |
| Count below 4 to a visible repair, before the first partition without a quorum | 55 | 6.0 | 18.4 |
| The same in B's partition, files without a reachable holder included | 416 | 36 | 181 (p99 112) |
| Fault to a visible repair in B's partition | 406 | 83 | 214 |
| Start of dropping to detection | 8 | 29 | 59 |

A dropper restarts when it becomes one, and a challenge left open by that restart also counts as a detection.

### Resources

32 servers ran for 60 minutes without a restart, on 983c9b8. Medians over 5 minutes, with the maximum in parentheses:

| Minute | Resident MB | Goroutines | Descriptors | Objects MB | Ledger MB |
|---|---|---|---|---|---|
| 0 | 151 (209) | 277 (893) | 1,040 (2,082) | 20 | 63 |
| 10 | 161 (213) | 482 (1,241) | 1,586 (2,290) | 33 | 63 |
| 20 | 148 (187) | 224 (554) | 1,264 (1,561) | 70 | 62 |
| 30 | 132 (144) | 246 (566) | 1,266 (1,674) | 75 | 63 |
| 45 | 130 (141) | 218 (538) | 1,072 (1,465) | 83 | 67 |
| 55 | 131 (142) | 227 (938) | 1,164 (1,778) | 90 | 72 |

Memory, goroutines and descriptors level off. Disk does not: the partition at minute 13 doubled the objects, a server that is not
full keeps surplus copies, and writes continue. The ledger grew by 9 MB in the last 25 minutes, at about one epoch a second.

### Violations

| Found | Promise | What happened | Cause | Fix |
|---|---|---|---|---|
| Earlier check | No older epoch | A restored server answered with its old epoch | The API answered before catch-up | a849845, ea458dd |
| Earlier check | P3 | A replaced path was reported as retired | The read reported the old bytes' retirement | ea458dd |
| Earlier check | No read after retire | A resumed server served retired bytes | It waited for gossip | 1cbdd46, 890dc6f |
| Earlier check | Read after publish | 404 for a saved file | The server answered during an import | c39ee5f, f96932e |
| A | I4 | In a partition, 12% of the reads failed although the clients reached every server | A client admitted 64 small reads at a time, which is 533 a second at 120 ms | 587922b, confirmed by B |
| A | P4 | In that partition, files with 1 or 2 reachable holders got no new copy for over 120 s | Shards with no reachable holder came first, and filled every worker with dial timeouts | de9afa5, confirmed by B |
| C | Read after publish | 7 reads got 404 | A non-voter waited for an epoch that is never announced | e0e270e, confirmed by D |
| A, 587922b | P4 | With sides of 15% of the servers, 55 watched files of one recorder waited over 120 s | Each side must copy the whole archive, fewest holders first | Open at 0422538; see runs E to L |
| A, e0e270e | P3 | A publish began 1 s after all servers restarted from a power loss, and was acknowledged 10 s later. One read of the file succeeded. All others got 404 from every mirror asked, until the record ended 100 s later. The publisher ran 983c9b8 | Inferred: the upload walks the whole ranking until it has 4 receipts, and neither readers nor repairers ask a signer below the 14 best-ranked that does not claim the shard | 4b8949d makes repair ask every verified server. It has a unit test, and **no recorded run has confirmed it** or the inferred cause |
| A, 587922b | Reads succeed | On those small sides, 5 plain reads failed despite a reachable holder. 1,690 of 4.9 million generated reads timed out, starting with a pause of several servers | Not established. The client may know only the paused holder | Open at 0422538; see runs E to L |
| A, B | Reads succeed | During a bulk publish, 4 and 10 plain reads got 503 from a server that was still importing the epoch | The fix of the 404 above | Open at 0422538; see runs E to L |

A wrong guess: times of up to 298 s from fault to repair came from the checker, which took the last poll of a cheat as its fault time (70b17df).

### Fault tests that changed after 0695e48

| Change | As strict as before? |
|---|---|
| The false-receipt cheat deletes an upload after the spot check (b12dab6) | Stricter in what it asserts. The old cheat failed the spot check, so no certified change ever named its receipt. The test now also requires the cause and the recovery. It publishes until each cheat is named, so it does not show that one false receipt suffices, and the threat model says that it may not. Lost: no multi-process cheat fails the spot check now, and the unit test replaces the client's read |
| The accusation test publishes 20 more files (b12dab6) | Yes. They make the claim of `claim-all-shards` false for certain, and must survive too. The group `bytes` still runs that cheat without them. The test also gained three assertions on the accusers |
| `restartServer` waits 13 s between kill and start (7eb1c8e) | Yes. The wait replaces one that hid a real defect, which that commit fixes and tests in the tracker |
| The pacer's test follows CPU pressure (82b6404) | Not comparable: the signal that it tested was removed |
| The object store's crash test (2a56871), the minority of false verdicts (b2b8d06), the mesh harness (ec06740) | Stricter: each only adds assertions about honest servers or errors, and the liars must now be unverified |

## Old versions, caches, redirects, leases and overload

Comparing the documents with the record showed promises that no run could have broken.

| Promise | What was missing | Change |
|---|---|---|
| Old versions, deleted paths | No deletion, no read by epoch, no final read of an old version | All three, and retirement of all versions |
| Retirement reaches caches | Retired files were rarely cached, and nothing asked `/v1/objects` | Three requests prove that a piece is cached before it is retired |
| No false 404 | Any partition excused a 404. No run of misses started a lease | A plain 404 is judged in a partition too. Files are saved during runs of misses |
| Redirects, overload | No rule | One rule each |
| P6 and I2 across machines | The record did not name a remote cheat's kind, so neither was judged | The run declares it |
| No fork | The wide-area archive had every server in its genesis | `up --from-init` and `--event wipe-founder` |

Other rules excuse a server that misses sweeps. The overload rule cannot, since overload is what would make it miss them. It accepts only declared faults.

Each new rule has a doctored history that breaks it. Two altered servers tested the rule on 404 on the emulated network, with 28 servers:

| Server | Result |
|---|---|
| Answers every miss without a poll or a lease; 6 servers cut off for 35 s | 40 violations of the new rule, and 1 of the earlier ones |
| Unaltered, same partition | Kept in 787 cases |
| Ignores the keys that its lease lists; no partition, 45 s | **Not detected** |

We expected the last to be detected. The likely cause is that a certificate reaches the servers before the publisher's acknowledgment and its read do.
So the record does not replace the tests of the lease itself.

### A short soak

99 servers ran for 280 s under `-accelerate 5`, on a machine that other work saturated, before the rules above existed. 139,866 generated reads had no wrong answer. Two rules failed:

- Other files grew by 9% between the last two windows, against a limit of 5%. Almost all of them were the piece cache, which is now on disk and was at 6 of its 256 MiB.
- An `omit-file` cheat stayed verified. It lies only after its turn as proposer, and 23 epochs with 23 voters followed its start. It probably never lied, but the record does not show proposals.

| Change after that run | As strict as before? |
|---|---|
| The cache no longer counts among other files, and must stay within `cache.size` | Not for the cache: it may now grow up to that bound, which an hour probably does not reach. Stricter for the other files, whose growth it hid |
| `omit-file` also lies after two epoch intervals without a turn | The rule is unchanged. A test whose cheat gets no turn in that time now passes without a forged proposal |
| The new cheat `outsource` has its target of 15 minutes for detection, not 10 | Looser for this kind only. It was set from the [simulated](outsourcing.md) 12 to 14 minutes; that run had no such cheat |

### Not covered

- Bytes that a relay appends to a lookup are seen only through the library.
- The rule on redirects judges the server's state, and not whether it is alive or near.
- Purges and `/v1/challenge` are not recorded.
- Outside an overload, an honest server may be unverified for 11 minutes before a rule fails, which is longer than a wide-area run. These runs missed the defect that ecf7352 fixes, in which auditors failed honest holders of a replaced file.

## The fourth check, on the reference network

60 servers on 77 machines, grown from `init`, with 2,000 published files. The checker's author planned the runs, and the scheduler's author ran them.

| Run | Commit | Faults | Result |
|---|---|---|---|
| 9101 | 82d3858 | `eu` cut off for 35 s, `asia` for 55 s, then a power loss of every server | No violation. No read failed in the partitions. 2,147 saved versions were read at the end |
| 9102 | 1e6c79b | Demand of 137% of the links for 60 s | **"Reads succeed" was violated 5 times**, by immediate 503s to plain readers. No other violation |
| 9103 | 1e6c79b | 10% offline, 3 cheats, the founder's disk replaced | No violation and no failed read. Exclusion took at most 1.7 s after the evidence |

An overloaded server is meant to refuse, so that rule and the design disagree. An exemption would weaken the rule, and it is unchanged. A replacement could require
a refusal to be fast, to carry a time to retry, and to fall inside a declared overload. P4 was exercised only in [the soak](soak.md#with-the-scheduler).
The prefetch of 82e3015 came later, and has one recorded run of 30 s, with no violation.

## Refusals in a burst

A model that wrote none of the product judged run 9102 from the account above; it did not have the record. The rule was wrong: no server can deliver 137% of its link,
and the requirement for that event is that excess reads fail fast with a time to retry.

| Option | Result |
|---|---|
| Keep the rule | Only queueing until the timeout avoids a refusal, which is the collapse that admission prevents |
| Excuse every failure in a declared overload | Rejected. It hides timeouts and truncated bodies, and crowds and bursts within the links are declared as overloads too |
| Excuse a quick 503 with `Retry-After` | Not enough. The gateway puts that field on every 503, also when it is behind or finds no holder. A mesh that refused every read would pass |
| Also require a busy server, a planned demand above all links, and a refused share within the excess | Chosen. [The limits](../docs/development/checking.md#refusals-in-a-burst) come from the requirement and from `BusyTimeout`, not from a run |

The share counts the recorder's reads, not the load's bytes, so it does not prove the target of 85%. The rule has run only on synthetic records.
Older records have no demand and no time to retry, so the verdict on run 9102 stands until it is repeated.

At 5a44b4d, `client.RetryAfter` is positive if any mirror answered with `Retry-After`, also a starting one, although it promises 0 for other causes than load.
The rule inherited that for library reads and for plain reads through a non-holder. It is [fixed](test-review.md#fifth-review).

A comparison of the documents with the rules gave [the list of promises without one](../docs/development/checking.md#what-has-no-rule). P1 to P6 each have a rule.

## The check of 91df6af

The checker and its rules are independent of the product's author, who started these runs. No rule was violated. None exercised P4 or "repairs finish", and no soak ran.

| Run | Faults | Answers checked |
|---|---|---|
| 24 separate servers grown from `init`, seed 9201, a tenth of the rate, 90 ms between two sites, no link limits | `eu` cut off for 35 s; power loss of every server for 20 s | 3,175 |
| The same mesh, seed 9202 | The founder's disk emptied, 10% offline, 3 cheats. Evidence reached every server in 1.03 s | 3,347 |
| 60 servers in namespaces, seed 12 | 137% of the links for 30 s | 1,559 |
