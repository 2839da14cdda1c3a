# Where the time of a read goes, on 500 machines

A model did this work. Pairs are p50; p99 in ms.

## The question

What is the p99 at full size, beside the peer's, and what limits it? [Sixty machines](reads-on-separate-machines.md) cannot show a reader that has 240 servers in its region and rarely meets one twice,
151 voters, 2 million entries or 700 running Sybils. One host cannot run them: 274 servers on a shared host of 32 cores failed every read at 1% of the rate.
Format 4 has never run at this size, and neither has the peer. The plan has 770 machines.

**The provider refused more than 500 machines,** so every figure here is for 400 servers, not 600: 13,300 reads/s or 14.8 GB/s, 101 voters, 2 million entries and 700 Sybils.
A server has 1 vCPU, or 3 at 2,000 Mbit/s. 93 reader machines have 5 each, and 6 Sybil machines 8. Traffic is HTTP with BBR through user-space tunnels, at an MTU of 60,000.
Processors differ by up to a factor of 2. The first packet between two machines that were silent for 30 s is delayed, by up to seconds, for the peer too. Each case ran once.

## First table: commit 75cb5f93

No answer was wrong. The limit is 20 ms for each necessary round trip plus the size at 1 Gbit/s, taken over the same reads.

| Run, in this order | Warm | Failed | One-shot | Plain |
|---|---|---|---|---|
| Limit | 22; 139 | 0 | 62; 173 | 42; 172 |
| Full rate, 60 s, from empty caches, seed 9201 | **69; 13,414** | **2,595** of 799,513 | 149; 5,268 | 240; 16,923 |
| The peer, the same seed, 45 s | 152; 1,285 | 3 of 599,749 | 312; 1,868 | 319; 1,859 |
| 0.35 of the rate, 40 s, seed 9202, Sybils stopped, caches not emptied | 39; 512 | 0 | 112; 652 | 163; 829 |
| The peer, the same seed, 30 s | 175; 683 | 0 | 289; 935 | 287; 875 |

So at the full rate the p99 was 97 times the limit and ten times the peer's. The report calls that run invalid, because five Sybil machines delivered no result in time; all readers and honest servers did.

| Phase, s | Half of the machines | 90% | Last | Up to 90%: user, kernel, stolen, disk, idle | Why the last was last |
|---|---|---|---|---|---|
| Write the ledger and objects (equipment) | 42.6 | 59.0 | 127.0 | 60, 31, 2, 1, 7% | More work: one of 6 fast servers in `oc`, which share a whole copy. 22% disk |
| Start | 2.3 | 2.5 | 15.2 | 15, 17, 8, 1, 59% | More work: 117 Sybils on one machine, 98% busy |
| Become verified, from the last start | 0 | 0 | 28.0 | | Waiting: the coordinator waits for the audits of seven holders of 32 files |

| During the reads | User | Kernel | Stolen | Disk | Idle | Link use | The program, % of a core | The peer: busy; its reader |
|---|---|---|---|---|---|---|---|---|
| Readers | 8% | 24% | 20% | 0% | 48% | | 63 | 39%; 29% of a core |
| Servers at 2,000 Mbit/s | 13% | 28% | 17% | 1% | 42% | 63% | 58 | 38% |
| At 500 | 18% | 29% | 14% | 1% | 38% | 48% | 23 | 36% |
| At 50 | 6% | 7% | 6% | 0% | 80% | 7% | 6 | 17% |

| Warm reads, mean ms | Lookup | Reader's window | Offline | Cheat | Busy server | Set-up and round trip | Other region | Cache's fetch | Queue and transfer | Process |
|---|---|---|---|---|---|---|---|---|---|---|
| Full rate, fastest 90% | 48 | 1 | 0 | 1 | 5 | 23 | 6 | 9 | 21 | 1 |
| Full rate, slowest 1%, 256 KiB to 4 MiB | 7,903 | 1,477 | 225 | 228 | 8,790 | 678 | 1,318 | 83 | 965 | 390 |
| 0.35, fastest 90% | 25 | 0 | 0 | 0 | 0 | 11 | 0 | 3 | 7 | 1 |
| 0.35, slowest 1%, 256 KiB to 4 MiB | 139 | 1 | 115 | 388 | 48 | 40 | 60 | 149 | 33 | 4 |

**Why the last reads were last: slower machines, made worse by the client.** Six reader machines with 6.4% of the reads had 99% of the slowest 1%. Their hosts withheld 35 to 64% of their CPU time.
The worst one completed 40 to 90 MB/s of the 160 that it was offered, so its backlog grew until reads timed out, half of them before any mirror was asked. Plain reads on it took seconds too.
Without the nine worst readers, the p99 of each 10 s was still 2,109 at first and then 987 to 1,517, with no failure. The best readers had 37; 493.

The peer's worst readers lost 31 to 49% and reached a p99 of 2.8 to 7.4 s, but did not collapse. They were other machines, so the runs do not show how much of the difference is the client's.
Its reader uses less than half of the CPU time, and that is what a starved machine lacks. At 0.35 of the rate no machine collapsed, and cheats were the largest cause.

## What broke in the equipment

- Each run restarted all Sybils 5 s before its reads, and again after them. The first restart fell into the measured start. The second saturated their machines' tunnels for minutes, so they were stopped for the later runs. They now change their kind once, before the mesh settles.
- The recorder and the loss of the fastest tenth were dropped, to keep machine time for a second table.

## The question for the second table

Do the changes for a congested reader and the lower CPU time of a read end the collapse on 400 servers? One host can imitate a slow link, but not a starved virtual machine behind a tunnel.
The second run also records the promises during the loss of the fastest tenth, which the first one dropped.

## Second table: commit 4588a68d

The same sizes, on new machines. It adds [the congested reader](congested-reader.md) and [less work at a client's start](cpu-under-the-reference-load.md). No answer was wrong, and the checker found no violation in the recorded run.
A reader machine is *starved* if its host withheld a fifth of its CPU time. That was 33 to 46% of them, and not the same ones in each run.

| Run, in this order | Warm | Without starved readers | Failed | One-shot | Plain |
|---|---|---|---|---|---|
| Limit | 22; 114 | | 0 | 62; 155 | 42; 133 |
| 60 s from empty caches, seed 9301 | **49; 2,299** | 40; 610 | **1** of 797,042 | 118; 1,161 | 206; 2,285 |
| The peer, the same seed, 45 s | 167; 2,217 | 176; 1,405 | 7 of 597,246 | 345; 3,404 | 348; 3,339 |
| Seed 9302, recorded, 45 s, the fastest tenth paused from 30 s | **59; 10,244** | 44; 722 | **98** | 156; 2,169 | 214; 3,434 |
| Seed 9303, 45 s, with a window of at least 4 MiB instead of 1.5 | **53; 2,473** | 42; 593 | **6** | 133; 1,532 | 215; 3,504 |

A program of 40 MB was copied to the readers from second 17 of the peer's run, by mistake, and may have raised its p99. That was already 2,296 in the first 10 s.

| Phase, s | Half of the machines | 90% | Last | Up to 90%: user, kernel, stolen, disk, idle | Why the last was last |
|---|---|---|---|---|---|
| Write the ledger and objects (equipment) | 40.6 | 53.0 | 148.3 | 59, 32, 2, 1, 7% | More work: a fast server in `oc`. 18% stolen |
| Start | 2.3 | 2.6 | 40.1 | 16, 18, 10, 1, 55% | More work: 116 Sybils on one machine |
| Become verified, from the last start | 0 | 0 | 14.0 | | Waiting for audits |

| During the reads of seed 9301 | User | Kernel | Stolen | Disk | Idle | Link use | The program, % of a core | The peer: busy; its reader |
|---|---|---|---|---|---|---|---|---|
| Readers | 7% | 21% | 19% | 0% | 53% | | 55 | 43%; 27% of a core |
| Servers at 2,000 Mbit/s | 9% | 24% | 16% | 0% | 51% | 61% | 40 | 38% |
| At 500 | 11% | 21% | 11% | 0% | 56% | 46% | 13 | 34% |
| At 50 | 4% | 5% | 6% | 0% | 85% | 4% | 4 | 17% |

| Warm reads of seed 9301, mean ms | Lookup | Reader's window | Offline | Cheat | Busy server | Set-up and round trip | Other region | Cache's fetch | Queue and transfer | Process |
|---|---|---|---|---|---|---|---|---|---|---|
| Fastest 90% | 29 | 1 | 0 | 0 | 1 | 19 | 4 | 1 | 12 | 1 |
| Slowest 1%, up to 256 KiB | 427 | **3,420** | 18 | 24 | 23 | 166 | 5 | 3 | 22 | 6 |
| Slowest 1%, 256 KiB to 4 MiB | 459 | **2,894** | 26 | 25 | 156 | 221 | 28 | 2 | 248 | 7 |

**Why the last reads were last: slower machines, on which the client waits for itself.** Six readers with 6.5% of the reads had 71% of the slowest 1%, and lost 23 to 57% of their CPU time.
In seed 9302, five readers that lost 56 to 64% had 99% of them, and 97 of the 98 failures. Their requests took about 0.2 s, after 12 s in the admission window.
One-shot readers, which have no backlog, had a lower p99 than warm ones in all three runs.

**The loss of the fastest tenth** is hidden by those readers. On the half of the readers that were fastest before it, the p99 rose from 432 in the 20 s before to 1,024 in the 10 s after, or 2.4 times.
One read that began after the loss failed. The three runs started 153 to 411 repairs each, nearly all for shards below four holders.

## What stood in the way after the second table

- **The machines.** A starved reader cannot meet 500 ms with any protocol: the peer's p99 moved from 1,285 to 2,217 between two sets of machines. Two such readers of 93 decide the p99.
  An older commit had 911 on 766 machines with 140 MB/s for each reader, against 160 here. Its stolen time was not measured, so a regression since then is neither shown nor ruled out.
- **The admission window on a starved reader.** A window of 1.5 MiB carries 8 MB/s when a request takes 0.2 s, and each client needs 17. That delay comes from the host, so sending less does not remove it.
  A window of 4 MiB gave a result between the other two, with the window still the largest cause. One run with another seed shows nothing, so it was not kept.
  Without the congestion rules such machines collapsed, as in the first table. Not tried: a window that grows while the goodput does, and admitting small reads outside it.
- **CPU time.** The reader uses twice the peer's, and kernel time, which includes the tunnels, is three times its user time. [The profile is flat](cpu-under-the-reference-load.md).
- **On healthy readers** the p99 is 593 to 722, which is 0.43 of the peer's for the same seed and five times the limit. That selects machines after the run, so it is a diagnosis and not the target's figure.

## The question for the third table

[With 150 servers](reads-on-separate-machines.md#the-load-of-a-reader-machine), the p99 was under 400 when a reader machine carried 70 MB/s, and 1,000 to 2,700 at 140.
Does that hold for 600 servers, 2 million entries and 700 Sybils, beside the peer on the same machines? The plan has 280 readers at 80 MB/s, which is what a limit of 2,048 vCPUs allows.

More than 500 machines were refused again. 400 servers leave 93 readers, which now got 8 vCPUs each; they still decided the p99.
The remaining question is whether the size of the mesh or the load of a reader does so. The largest mesh with about 75 MB/s for each reader has 328 servers and 165 readers.

## Third table: commit daa3de7e

It adds [the new admission window](admission-window.md), [suspects](suspects.md) and [split pieces](distant-holders.md). No answer was wrong, and the checker found no violation in the two recorded runs.
Both meshes have 2 million entries and 700 running Sybils, on different sets of 500 machines. **Neither is the full size.** The mesh's runs last 60 s and the peer's 40 s. Only a mesh's first run has empty caches.

| Run, in this order | Warm | Without starved readers | Failed | One-shot | Plain |
|---|---|---|---|---|---|
| *400 servers, 13,300 reads/s; 93 readers with 8 vCPUs and 167 MB/s each* | | | | | |
| Limit | 22; 126 | | 0 | 62; 173 | 42; 141 |
| Seed 10301 | **50; 1,078** | 46; 742 | 0 of 799,936 | 123; 1,165 | 202; 2,450 |
| The peer, the same seed | 148; 1,684 | 145; 1,501 | 24 | 307; 2,628 | 308; 2,585 |
| Seed 10302, recorded, the fastest tenth paused from 45 s | **44; 1,203** | 41; 718 | **53** | 124; 1,757 | 181; 2,931 |
| *328 servers, 10,900 reads/s; 165 readers with 4 vCPUs and 71 MB/s each* | | | | | |
| Limit | 22; 121 | | 0 | 62; 156 | 42; 143 |
| Seed 10401 | 41; 497 | 37; 430 | 0 of 655,184 | 116; 683 | 191; 1,277 |
| The peer, the same seed | 144; 1,091 | 146; 1,069 | 1 | 307; 1,646 | 312; 1,771 |
| Seed 10402, recorded, `asia` paused from 45 s | **47; 831** | 42; 799 | 0 | 117; 1,960 | 219; 2,306 |
| Its first 45 s | **46; 517** | | 0 | | |
| Seed 10403 | 39; 475 | 36; 385 | 0 | 111; 654 | 180; 1,340 |

So the load of a reader machine decides more than the size of the mesh. With light readers the p99 is 475 to 517, four times the limit and 0.46 of the peer's.
That ratio compares 60 s with 40 s. The mesh's first 30 s had 614, which is 0.56 of the peer's, and its last 30 s had 357. The peer's p99 hardly changes with time.
The split of 328 and 165 was chosen after the first mesh had missed, and a margin of 3 ms is far below the spread between seeds.

| Phase, 328 servers, s | Half of the machines | 90% | Last | Up to 90%: user, kernel, stolen, disk, idle | Why the last was last |
|---|---|---|---|---|---|
| Write the ledger and objects (equipment) | 41.6 | 54.6 | 160.5 | 58, 32, 2, 1, 8% | More work: one of 5 fast servers in `oc`. 29% disk |
| Start | 2.3 | 2.5 | 32.5 | 17, 18, 5, 1, 59% | More work: 117 Sybils on one machine |
| Become verified, from the last start | 0 | 0.1 | 26.7 | | Waiting for audits |

| During the reads of seed 10401 | User | Kernel | Stolen | Disk | Idle | Link use | The program, % of a core | The peer: busy; its reader |
|---|---|---|---|---|---|---|---|---|
| Readers | 5% | 14% | 15% | 0% | 66% | | 30 | 28%; 15% of a core |
| Servers at 2,000 Mbit/s | 9% | 23% | 18% | 1% | 50% | 56% | 42 | 38% |
| At 500 | 12% | 21% | 12% | 0% | 55% | 46% | 14 | 38% |
| At 50 | 4% | 5% | 6% | 0% | 86% | 4% | 4 | 19% |
| Sybils | 72% | 22% | 5% | 0% | 1% | | | |

| Warm reads of seed 10401, mean ms | Count | Lookup | Reader's window | Offline | Cheat | Busy server | Set-up and round trip | Other region | Cache's fetch | Queue and transfer | Process |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Fastest 90% | 566,001 | 24 | 0 | 0 | 0 | 0 | 15 | 1 | 0 | 9 | 1 |
| Slowest 1%, up to 256 KiB | 530 | **210** | 0 | 43 | 40 | 44 | 129 | 74 | 176 | 16 | 13 |
| 256 KiB to 4 MiB | 2,167 | 114 | 36 | 19 | 10 | 129 | 100 | **170** | 35 | 126 | 7 |
| Larger | 3,592 | 51 | 122 | 10 | 6 | **336** | 68 | 152 | 24 | 123 | 6 |

**Why the last reads were last.** With light readers: large files, cold clients, and slower servers. 57% of the slowest reads were above 4 MiB, and waited for a late server or for another region.
The p99 of all reads fell from 860 in the first 10 s to about 400 after 30 s. Later runs, with filled caches but new clients, began at 621 and 786. The six worst readers had a fifth of the slowest reads.
With heavy readers, six machines had half of them in seed 10301 and 72% in seed 10302. Eight vCPUs lowered the mean stolen time to 7%, but single readers still lost 35 to 55%.

**Failures at the peak.** Pausing `asia` gave 1,459 in the next 10 s, 2.8 times the 517 before it, and no read failed. Pausing the fastest tenth gave 1,841, about twice the 835 to 1,080 before it.
Of that run's 53 failures, 22 were reads above 2 MiB that began before the pause, nearly all on one reader that lost 55% of its CPU time. The other 31 were files of four shards, after the pause.
Every holder in their errors was paused, down or cheating, but the errors are truncated, so it is not shown that all seven were.

In seed 10301, up to 27 servers without a fault were unverified at once; in the other runs at most 2. That was not traced. The runs started 54 to 174 repairs, and ended with 6.97 to 6.99 copies.

## What stands in the way now

- **Machines.** The full size needs about 890 with light readers, and 500 were available.
- **The reader's CPU time,** twice the peer's, with 4% more bytes received. That decides whether a starved machine falls behind.
- **New clients.** Their first 30 s have 1.7 times the later p99, and a lookup is half of a typical read.
- **Bytes.** Servers send 1.10 to 1.14 for each one delivered, against the peer's 1.05 to 1.06, both with headers.

## The question for the fourth table

What is the p99 on all 600 servers, on light and on loaded readers, beside the peer, and after the loss of the fastest tenth or a region? No run has had that size.
It fits 500 machines if slower servers share them: a fast server has its own, and five others share one, each behind its own queue of `tc`. A tunnel takes most of a core at 160 MB/s, so more servers cannot share one.

The split was fixed before the run: 220 machines for the servers, 271 readers with 4 vCPUs and 82 MB/s each, 6 for the Sybils and a coordinator. The loaded case uses every second reader.
The peer runs as long as the mesh. The row "without starved readers" stays a diagnosis.

## Fourth table: commit 43a29ee0

600 servers, 151 voters, 2 million entries and 700 running Sybils, on 498 machines. No answer was wrong, and the checker found no violation in the recorded run.
**Every target was missed, and the figures are worse than those of 328 servers.** The commit has [fewer wake-ups](reader-wake-ups.md), [the changes for new clients](lookups-of-new-clients.md), and [work stealing](work-stealing.md), which was removed afterwards.

| Run, in this order | Warm | Failed | One-shot | Plain | Marked |
|---|---|---|---|---|---|
| Limit | 22; 133 | 0 | 62; 189 | 42; 150 | |
| Seed 11301, 20,000 reads/s from empty caches, recorded: 60 s | **45; 1,517** | 0 of 1.2 million | 131; 1,848 | 188; 2,086 | |
| Its first 10 s; seconds 20 to 50 | 167; 2,405 and 36; 551 | | | | |
| The 10 s after it, with the fastest tenth paused | **461; 10,509** | **3**, and 2 in the next 5 s | 2,291; 10,559 | 542; 15,533 | 243,000 in the whole run |
| The peer, the same seed | No result | | | | |
| Seed 11302, half of the readers with 170 MB/s each, 45 s | **84; 2,736** | **48** | 2,061; 3,936 | 247; 4,851 | 745,000 of 900,000 |
| Seed 11304, half of the rate: 30 s | 42; 569 | 0 | | | |
| Its next 15 s, without an event | 41; 1,981 | 0 | | | 143,000 in the whole run |
| The 10 s after that, with the fastest tenth paused | 99; 2,039 | **6** | | | |
| The peer, the same seed and rate | No result | | | | |

| Phase, s | Half of the machines | 90% | Last | Up to 90%: user, kernel, stolen, disk, idle | Why the last was last |
|---|---|---|---|---|---|
| Write the ledger and objects (equipment) | 44.5 | 59.9 | 100.8 | 35, 34, 2, 1, 29% | More work: a fast server in `oc` |
| Start | 2.5 | 4.4 | 44.3 | 22, 23, 6, 1, 49% | More work: 117 Sybils on one machine |
| Become verified, from the last start | 0 | 0.1 | 13.8 | | Waiting for audits |

| During the reads of seed 11301 | User | Kernel | Stolen | Disk | Idle | Link use | The program, % of a core |
|---|---|---|---|---|---|---|---|
| Readers | 7% | 18% | 9% | 0% | 66% | | 36 |
| Servers at 2,000 Mbit/s | 11% | 29% | 8% | 0% | 51% | 66% | 48 |
| Machines with five slower servers | 26% | 43% | 15% | 0% | **17%** | 42% at 500, 12% at 50 | 17 and 8 for each |
| Sybils | 65% | 27% | 6% | 0% | 1% | | |

| Warm reads of seed 11301, mean ms | Count | Lookup | Reader's window | Offline | Cheat | Busy server | Set-up and round trip | Other region | Cache's fetch | Queue and transfer | After the last byte |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Fastest 90% of the whole run | 1,297,011 | 43 | 1 | 1 | 0 | 10 | 22 | 14 | 1 | 17 | 6 |
| Slowest 1% of seconds 0 to 10, up to 256 KiB | 353 | **2,421** | 0 | 89 | 25 | 92 | 90 | 53 | 33 | 7 | 18 |
| Above 4 MiB | 1,064 | 323 | 1,609 | 44 | 63 | **1,803** | 62 | 154 | 389 | 109 | 5 |
| Slowest 1% of seconds 20 to 50, up to 256 KiB | 1,084 | 174 | 0 | 4 | 3 | 16 | 31 | 39 | 39 | 4 | **636** |
| 256 KiB to 4 MiB | 2,121 | 119 | 3 | 5 | 4 | 85 | 55 | 182 | 22 | 90 | **267** |
| Larger | 2,566 | 51 | 111 | 3 | 5 | **310** | 56 | 175 | 16 | 110 | 19 |

**Why the last reads were last: saturated server machines, and then late freshness certificates.** No reader stood out: the worst had 1% of the slowest reads.
The shared machines were 83% busy on average, and they ran four fifths of the voters. The time after the last byte is a read's wait for its certificate.
From second 50, and in both later runs, renewals failed in thousands, answers were marked and saves failed. Voters then spent a third of their CPU time on new peer links.
At half of the read rate those machines were still 78% busy, so the reads were not most of their load. [That overload](bugs/failed-renewals-overload-voters.md) is a bug of the product.

**My mistakes in the equipment.** I gave five servers 2 vCPUs, from the mean use of the third table, and that left no reserve. Those servers had 1 vCPU each before.
So these runs do not separate the size of the mesh, the shared machines and the changes since daa3de7e. Each run also inherited the overload of the one before it.
The peer's redirector saturated its machine's tunnel at 20,000 requests a second, which also cut off the coordinator, and the run at half of the rate did not end in time.
That used the machine time that was planned for the loaded peer and for the loss of a region. The redirector needs machines of its own.

**On 60 servers** of a quiet machine, three alternating runs with seeds 12101 to 12103 show no change of the latency. a8d6bb89 has all changes but those for the overload.

| | b6a80594 | a8d6bb89 |
|---|---|---|
| Warm p99 | 159, 212, 218 | 156, 213, 215 |
| The 10 s after losing the fastest tenth | 484, 678, 524 | 467, 655, 522 |
| One-shot p99; plain p99 | 266, 335, 402; 324, 497, 376 | 274, 345, 399; 315, 502, 376 |
| A reader's process, % of a core | 48, 49, 51 | 31, 32, 33 |
| A save's p99, of 140 | 5,534, 5,487, 6,178 | 5,950, 5,758, 6,837 |

## What stands in the way after the fourth table

- **Voters on busy machines.** A late certificate delays every read, and its renewal has no priority over reads of other processes.
- **New clients on cold caches.** The first second had 476; 3,144, and the p99 needed 20 s to fall below 600. Seconds 0 to 10 alone have more than 1% of the minute's reads above 250 ms.
- **Large files,** which wait for a busy server or another region even in the best 30 s. [Forty variants of the scheduler](work-stealing.md) gained at most 4% each.
- **Capacity after a loss.** The fastest tenth is 30% of the links, and [some shards lose every holder](losing-the-fastest-tenth.md).
- **The loss of a region** has no real run. The simulator gives 3 times the steady p99.
- **The first epoch after a restart of all servers** takes [8.7 to 10.8 s](parked-reads.md) on 4 saturated cores, with a flat profile. No read fails after the restart.
- **The reader's CPU time** is [1.35 to 1.43 times the peer's](reader-wake-ups.md) on 20 servers. Among 600, opening connections is a further 8% of it.
