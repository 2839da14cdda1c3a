# Catching a server that fetches what it is challenged for

**Problem.** The cheat `outsource` stores nothing, and proves each chunk from another mirror. It passes every challenge and public read.
Timing cannot tell it from a disk, so the other holders must say what they delivered. Readers' traffic is the noise.

## Options

The model is `go test ./internal/testing/simulation -run none -bench 'Outsourcing|TimedChain' -benchtime 100x`. It runs the product's trial and
verdict code for one server and 8 hours, with Zipf 0.9 reads at 33 a second for each server, a crawler, and a tenth of the witnesses lying.
It has no lying auditor, no gossip delay and no churn. Its bytes come from assumed message sizes. A cheat starts just after a screening.

**A timed chain** of 64 dependent challenges, with the deadline that 99% of a 20 ms disk's chains meet. A cheat with a mirror in its region passed 99%, one that
outsources a tenth abroad 100%, and an honest disk at half speed 0%. Placement puts a copy in every region, so it was not built.

**Decoy chunks** (91c8e43): 5 samples among 64 candidates, and each witness names those that it delivered in 1.5 s. I expected this to work.
It does only where most files are cold. No cluster size helped enough, and 24 witnesses cost 39 to 58 MB a day.

**Decoy times** (chosen): the samples are not hidden, the time of the challenge is. Each file's own traffic is then its control, and a cheat cannot
blind a witness by fetching the neighbors of its samples.

Minutes until unverified, median and 95th percentile. A dash is more than 8 hours. The first two rows have 40 runs, the others 100.

| Cheat | 2 million files, 600 servers | 120,000 files, 600 | 30,000 files, 150 |
|---|---|---|---|
| Decoy chunks, from a random time: everything | 5; 14 | 34; 94 | - |
| Decoy chunks: a tenth | - | - | - |
| **Everything** | 12; 12 | 14; 17 | 14; 15 |
| Everything, answers delayed by up to 4 s | 15; 16 | 26; 43 | 31; 69 |
| Everything, from caches and accomplices where it can | 12; 52 | 15; 43 | 15; 34 |
| A third | 13; 14 | 20; 38 | 19; 47 |
| **A tenth** | 17; 34 | 80; 314 | 85; 335 |
| A tenth of the shards | 52; 252 | 54; 223 | 62; 196 |
| A tenth, delayed | 57; 144 | - | - |
| A tenth, keeping what it fetches | 27; 46 | - | - |
| Honest, also with a 3 s disk: MB a day, sent and received | 16.9 | 16.9 to 17.5 | 16.8 to 17.4 |

No honest server became unverified in those 4,800 hours. After detection, the cheats that keep nothing were verified for at most 1.1% of the time.

Retesting a file that seemed fetched, and passing it on in the verdict, is what catches a tenth on the two small archives, and a tenth of the shards: without it their medians were
4 hours or more. Retesting it for ever was wrong. A cheat that keeps its fetches then went from 17 minutes to undetected, so two misses now end it.

## False failures

Given any testimony, the mean of a trial's ratio over the secret slots is at most 1. So a cumulative sum with the threshold e^11.6 fails an honest server at most once in 109,000 trials:
one auditor in two years, at 144 trials a day. Three more must then reach it by themselves. The slot length must come from earlier responses, and a trial must count
even if it was not answered. Otherwise a stall that delays both the server and its readers would look like a fetch.

## On real processes

With 8 servers and a policy ten times as fast, the cheat ends as `outsourcing`. In two runs of 24 servers on the emulated reference network at full load, each 20 minutes
of policy time, no auditor gave that verdict. Recording a delivery took 270 ns on a loaded machine.

## The second design

**Problem.** In the soak, both cheats were verified in 71% of the views. By reading, the design above had four causes: no trial ran while audits failed, as they do in a partition;
churn and partitions replaced auditors and their scores; 6 witnesses were few once repairs had multiplied the holders; and one fetch from a paused mirror widened the slots to 3 s.
The checker also counts the failed audits in a partition as detection, so the cheat must stay unverified from then on.

| Change | Result |
|---|---|
| One sample in each challenge, scored for 9 delays and by the share of its holders that answered. 8 samples every 5 minutes | Everything: 7 minutes. A tenth got worse: 267 and 345 minutes on the small archives, in 10 runs |
| Any positive score investigates, and 4 samples repeat the suspect | A tenth: 38 and 32 minutes, for 0.9 MB a day |
| A small trial after a restart, trials while audits fail, and verdicts remembered for 90 s | 153 real servers for 18 minutes: four cheats were verified in 0, 2, 2.5 and **13%** of the views. Small trials had a median log ratio of 0.1, and answered large ones 28 |
| Those trials are large, an unanswered one ends no investigation, unaudited claimants testify, and verdicts are remembered for 30 minutes | 306 servers at full load for 15 minutes: three cheats were last verified at most about 120 s after their start. The fourth was also verified by some observers for under 10 s in the next partition. In 3,278 trials of honest servers the highest log ratio was 3.2, of 12.3 |
| Large trials also ask claimants with an open challenge | Without it, 6 of 10 runs of the in-memory partition test cleared the cheat just after the partition. With it, none of 15 |

The model now has rotation, churn, a partition and 10 s of gossip delay. Minutes until most auditors fail the cheat, as the median and the worst of 20 runs.
It starts just after a screening, without a restart. The last two columns have the soak's load and churn.

| Cheat | 2 million files | 120,000 | 30,000 | 45,000, with 19 holders | 45,000, starting in a partition |
|---|---|---|---|---|---|
| Everything | 6.5; 12 | 6.7; 7.5 | 6.7; 12 | 7.7; **22** | 1; 1 |
| Everything, delayed by up to 4 s | 11; 19 | 22; 36 | 21; 51 | - | 2; 3, then verified 44% of the time |
| A tenth | 23; 68 | 38; 163 | 28; 138 | 58; 288, then 22% | 59; 138, then 20% |
| Honest: MB a day | 18.1 | 19.5 | 19.9 | **34** | **21.5** |
| Honest, always accused by one auditor | 44 | 69 | 85 | 595 | 419 |

The aim of 3 to 5 minutes is met only after a restart or in a partition. Otherwise the 20 MB allow one screening in 5 minutes.
The threshold rose to e^12.3, since trials are twice as frequent. The queries now go out at a fixed time: waiting for the last answer would tell a liar when that challenge was sent.

On 10 real servers under the default policy, a cheat was `outsourcing` 24 s after its restart. With a policy ten times as fast that took 3 s,
repair had replaced its copies 179 s later, and it was verified 33 s after it became honest.
Under the default policy that return took about 5 minutes.
