# The independent promise check

The problem: the tests of each package are written by its author, and none runs more than 256 servers, above which the
product signs fewer early attestations, waits longer for repairers and runs its control work at idle priority. This check
judges only what clients sent and received ([method](../docs/checking.md)). Its author wrote no product code.

## The runs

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

## Results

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

## Resources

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

## Violations

| Found | Promise | What happened | Cause | Fix |
|---|---|---|---|---|
| Earlier check | No older epoch | A restored server answered with its old epoch | The API answered before catch-up | a849845, ea458dd |
| Earlier check | P3 | A replaced path was reported as retired | The read reported the old bytes' retirement | ea458dd |
| Earlier check | No read after retire | A resumed server served retired bytes | It waited for gossip | 1cbdd46, 890dc6f |
| Earlier check | Read after publish | 404 for a saved file | The server answered during an import | c39ee5f, f96932e |
| A | I4 | In a partition, 12% of the reads failed although the clients reached every server | A client admitted 64 small reads at a time, which is 533 a second at 120 ms | 587922b, confirmed by B |
| A | P4 | In that partition, files with 1 or 2 reachable holders got no new copy for over 120 s | Shards with no reachable holder came first, and filled every worker with dial timeouts | de9afa5, confirmed by B |
| C | Read after publish | 7 reads got 404 | A non-voter waited for an epoch that is never announced | e0e270e, confirmed by D |
| A, 587922b | P4 | With sides of 15% of the servers, 55 watched files of one recorder waited over 120 s | Each side must copy the whole archive, fewest holders first | **Open** |
| A, e0e270e | P3 | A publish began 1 s after all servers restarted from a power loss, and was acknowledged 10 s later. One read of the file succeeded. All others got 404 from every mirror asked, until the record ended 100 s later. The publisher ran 983c9b8 | Inferred: the upload walks the whole ranking until it has 4 receipts, and neither readers nor repairers ask a signer below the 14 best-ranked that does not claim the shard | 4b8949d makes repair ask every verified server. It has a unit test, and **no recorded run has confirmed it** or the inferred cause |
| A, 587922b | Reads succeed | On those small sides, 5 plain reads failed despite a reachable holder. 1,690 of 4.9 million generated reads timed out, starting with a pause of several servers | Not established. The client may know only the paused holder | **Open** |
| A, B | Reads succeed | During a bulk publish, 4 and 10 plain reads got 503 from a server that was still importing the epoch | The fix of the 404 above | **Open** |

A wrong guess: times of up to 298 s from fault to repair came from the checker, which took the last poll of a cheat as its fault time (70b17df).

## Fault tests that changed after 0695e48

| Change | As strict as before? |
|---|---|
| The false-receipt cheat deletes an upload after the spot check (b12dab6) | Stricter in what it asserts. The old cheat failed the spot check, so no certified change ever named its receipt. The test now also requires the cause and the recovery. It publishes until each cheat is named, so it does not show that one false receipt suffices, and the threat model says that it may not. Lost: no multi-process cheat fails the spot check now, and the unit test replaces the client's read |
| The accusation test publishes 20 more files (b12dab6) | Yes. They make the claim of `claim-all-shards` false for certain, and must survive too. The group `bytes` still runs that cheat without them. The test also gained three assertions on the accusers |
| `restartServer` waits 13 s between kill and start (7eb1c8e) | Yes. The wait replaces one that hid a real defect, which that commit fixes and tests in the tracker |
| The pacer's test follows CPU pressure (82b6404) | Not comparable: the signal that it tested was removed |
| The object store's crash test (2a56871), the minority of false verdicts (b2b8d06), the mesh harness (ec06740) | Stricter: each only adds assertions about honest servers or errors, and the liars must now be unverified |
