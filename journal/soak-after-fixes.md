# The soak fails after the fixes

A model ran `make soak SOAK_SEED=30109 SOAK_FLAGS=-soak-tmpfs` on c61d724, for its full length and at its full read rate, on 32 vCPUs.
Nothing else ran in the first 18 minutes, which hold the scheduled faults, except one profile at minute 7. Later, builds and tests ran on up to eight cores at the lowest priority.

| Minutes | Failed reads of 2.4 million in each 2 minutes, outside the kill of all servers |
|---|---|
| 0 to 4 | 131; 2,873 |
| 4 to 18 | 1,845,886; 1,822,712; 546,233; 52,276; 894,049; 210,142; 83,039 |
| 18 to 24 | None |
| 24 to 36, beside those builds | 30,272; 372,096; 965,012; 665,482; none; 13,373 |
| From 36 | None |

At minute 7 no CPU was idle: the servers had 55% and the generators 42%. The profiles of 16 servers and of the generators showed no dominant function.

[Earlier runs](soak.md#the-failed-reads) saturated at the same moment, but failed at most 39,531 reads there. They had another seed and other machines, and 420af68 was not run beside this one.
Servers now need [7% to 24% more CPU time](cost-of-correctness.md#after-the-later-fixes) for a read, so the fixes may have caused the difference. [A later comparison](bugs/partition-multiplies-requests.md) confirmed the regression, and removed most of it.

None of the 74 million generated reads was wrong. Both records kept P1 to P6, and no honest server was excluded. These checks failed, and their causes were not traced:

- The recorders had 12 and 714 failed reads that the checker requires to succeed. Some ended after 30 s with "no mirror is known".
- In one record, a server that signs receipts without claiming the files was verified in 7.5% of the judged views. The limit is 3%. That was later traced to [the checker](bugs/checker-takes-timeout-for-detection.md).
- The mean number of goroutines grew from 356 to 402 between the first two windows, where the limit is 391. It was 330 to 335 afterwards.

## A fifth of the read rate

A model ran seed 30109 with `-soak-tmpfs -soak-read-rate 4000` on 2c45057, beside other tests, which saturated the machine too. It was stopped after 12 minutes to free the
machine, so its records were not checked.

| Minutes | Failed reads of 480,000, outside the kill of all servers |
|---|---|
| 0 to 2 | 1,275 |
| 2 to 4 | 2,150 |
| 4 to 6 | 10,522 |
| 6 to 8 | 1,606 |
| 8 to 10 | 212 |
| 10 to 12 | None |

No read was wrong. The recorders saw no new epoch for about 150 s after the restart, and for 96 s after the first partition healed, each time with a bulk publish waiting. That was not traced then; [later runs](saving-resumes-with-the-quorum.md) showed four causes.
A profile of the servers had no dominant function.
