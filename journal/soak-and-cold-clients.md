# The soak, and clients that start in a partition

A model did this work and its testing. The soak is unchanged. All runs have seed 40110, `-soak-tmpfs`, the full size and rate, and 32 vCPUs. No generated read was wrong.

| | A, b01715cf | B, 2c4ae7fb | C, cf700aa7 |
|---|---|---|---|
| Length | 18 minutes, with all checks | Stopped at second 372 | Stopped at second 487 |
| Other work on the machine | 10 to 15 cores until second 410, and then what the soak left | What the soak left | The same |
| Failed reads of 2.4 million: in the allowed outage | 137,863 | 202,895 | 128,548 |
| Minutes 0 to 4, outside it | 0 | 0 | 0 |
| 4 to 6 | **18,372** | **2,881** | 0 |
| 6 to 8 | **76**, and none later | | 0 |
| Late reads in minutes 4 to 6; their p99.9 | 567,587; the timeout | 103,585; the timeout | 33,865; 5.0 s |
| Idle CPU in the first partition | | From second 345 | From about second 290 |
| Violated rules | I2 for two cheats; "reads succeed", 7 times | Not checked | See below |
| Final reads, files on disk, resources | Passed, with windows of 16 s | | |

Each commit ran once, the second row differs, and B and C have other changes too, to the admission window and to relayed uploads. So the table does not measure these fixes, and none was measured alone in a soak.

A stopped record lacks the faults and writes that had not ended. With the cheats named, one of C's has no violation, and the other four that this explains: two failed reads from the server with a slow link,
and two reads of a version whose write had not returned. The digests of those are the ones of that version.

## Failed reads

All are within 14 s of a start of cold clients inside the first partition. Cold clients on an equally saturated machine without that partition failed none.

| Cause | Evidence | Fix | From |
|---|---|---|---|
| One side's holder map lacked the shards that only other sides hold, so each such read sent a lookup | "Before any mirror was asked"; by calculation a quarter of the shards, on a side of 18% | The map also lists the assigned servers that are offline and claim a shard with fewer than 4 holders | B |
| Without certificates, lookups avoided the servers that had answered, and so preferred those that refused because they were behind. That refusal also marked them down for pieces | "Is behind the client's epoch" in the errors of pieces. In a test, 10 to 15 refusals by 5 servers in 50 lookups, and now at most 5 | Such a refusal names the server's epoch. That server is then the last for lookups only | B |
| The admission window allowed 96 to 256 small reads, where 833 a second with answers of 1 s need more | Most of A's errors name the backlog, and none of B's | The window was redesigned separately | B |
| Repair searched its whole side for each file whose holders were cut off | About 9,000 responses with 404 for each server in A. In B, tokens still took 12% of the servers' CPU time, about 15,000 single requests a second | No search while 4 operators that claim the file are unreachable. Tokens then take 1.6% at second 300 | C |
| The pacer freed a slot after 0.5 s, so it bounded nothing once the servers were that slow | By reading: 32 fetches in 0.5 s from each of 280 servers exceed the machine | 2 s | C |
| Reads waited for one of 32 or 64 slots behind lookups of up to 9 s, although the holder map or their page had arrived | B's errors. A test reproduces both | The first map ends that wait. A lookup by hash keeps its slot for at most 1 s | C |

## The servers' CPU time

Healthy, with writes, 306 servers use 15 to 19 cores. Reads are a quarter of that, and batches of signatures for epochs and freshness certificates a fifth. No CPU is idle while the first partition's repairs begin, and for a minute after its heal.

| Change | Share before | After |
|---|---|---|
| The report delay is computed once for a plan. Plans are 2 ms apart for each emergency, unless a state changes | 12.7% in A, at second 330 | 6.4% in B, at second 300, with the rest of the poll |
| The audit loop reads a changing inventory at most four times a second. Each change had made it rebuild the inventory | 20% of a publish of 7,500 files to 40 servers; 55 core-seconds in all | 2.3%; 35 core-seconds. One run each, on a shared machine |

| Not built | Why |
|---|---|
| Plans always a quarter of the report delay apart | Built first. It replaced a stalled repairer up to 6 s late, which a test forbids |
| A lower budget for failed searches | It would delay the recovery of a stranded file in proportion |
| No search while any one claimant is offline | Built first, for files whose claimants were all offline. It missed the first 30 s, in which the other side still counts as verified. Without that condition, one liar could prevent a search |
| One token for many repair requests | Format 3's servers verify one for each |
| Faster rankings by comparing hashes | The first extended windows cost each server about 44 ms, at the worst moment. The logarithm is approximate, so some rankings could change |

## Cheats

`drop-parts-admit` was verified in 36% of the judged views. It admitted three losses, and passed its 300 recovery samples after two of them, since it lacks 2% of a few files.
Only the challenger's verdict named the lost chunk, and the auditors after the delay did not have it. The gossiped admission names it too, so every auditor now asks it once it is claimed again.

`wrong-bytes-selective` was verified in 3.5% of one record's views: for about 40 s after the heal, and 25 s in a later partition. New auditors inherit no failed public read. That is not fixed. By calculation it is under 1% of a full run.
`drop-parts-silent` stayed unverified, and no offline server was shown as verified.

## The later windows

One run with 43 servers, `-accelerate 10` and 600 reads a second covered 62 minutes of the policy, with seed 501. It kept every rule that it exercised and every limit on resources, and no unexpected file remained.
From window 0 to 4, memory grew by 4.8%. From 3 to 4, objects grew by 0.1% and other files by 1.6%. It failed only because its partition of 3 s cannot exercise "no epoch without a quorum".

## Open

- The cold start at second 240 has a margin of about two: reads may take 10 s. It coincides with the first repairs, the first extended rankings, and scans of the files at risk.
- P4 has little margin there too. The longest time from a count below 4 to a repair was 94 s in A, 115 s in B and 123 s in C. That includes time without a source, which the rule does not count, and no run violated it.
- In A, 7 plain reads of absent files got 503 in seconds 32 to 38, when the bulk publish saturated the machine and some servers had no certificate. B and C had none. They are judged only before the first fault.
- A server whose ledger is corrupted at second 435 stopped its services for 8.4 s in A, and 1 s in C. The record does not declare that fault, so a plain read in a gap under 8 s would violate "reads succeed".
- The event log grows by 4.7 KB a minute under churn. By calculation that is 2.3% of "other files" from window 3 to 4, of the allowed 5%, and more if few measured servers vote.
- In the outage of all servers, the generators take 13 to 18 cores instead of 4, which delays the servers' start.

## Wrong guesses

- That `chrt -i` keeps other work from taking the soak's CPU time. Linux shares it between sessions first, so idle-priority work took half. Lower the nice value in `/proc/PID/autogroup`.
- That the seeds were busy with the chain of voter changes for each cold client. It was under 1% of the profile.
- That 76 servers on a few cores would reproduce the failure. On 8 cores no read failed, and on 3 the reads alone exceeded them.

## The first full run

Commit 235ce433, seed 1, `-soak-tmpfs`, 62 minutes, one run, with scheduling priority over light other work. **It fails one rule, in two reads.**

None of 74.4 million generated reads was wrong, and none failed outside the kill of all servers; 82,456 failed in it. The final reads, the files on disk and all resources passed.
One record kept every exercised rule. The other violates "no read after retire or replace":

| Seconds after the server was resumed | Event |
|---|---|
| -570 | It is paused in epoch 6,643 |
| -22 and -16 | Two plain reads of one path reach its socket. That path was replaced 7 minutes earlier, in epoch 7,164 |
| 3.4 | It answers both with the old version |
| 3.5 | It finishes importing epoch 7,191, which took 2.8 s |

The probable cause is that a plain read waits 3 s for a freshness certificate, and is then answered from the server's epoch, although an import of a certified later one is running.
Such an answer should be marked, but this kind of record does not store the mark, and the rule forbids it either way. It was not reproduced or fixed.
A server that has verified a later epoch could refuse or redirect reads by path until it has that epoch.
