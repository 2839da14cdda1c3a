# The simulator

## The problem

The forks that matter need several coincidences: with the lock removed, 3 of 2,000 simulated schedules
fork. Real processes run a few schedules a minute. A million need a cost of milliseconds each, while one real
quorum check alone costs that much.

## Design

- Votes are signed with a 64-bit checksum behind `epoch.Signatures`. The counting of signers stays the product's.
- Membership and file changes run the real `changeset` code with real signatures, memoized on headers without
  their parent hash and time, so that schedules share states.
- The adversary is not a modified voter. It sees every message, and signs anything with its own keys.
- The agreement check counts honest commits and adds the adversary's, so a fork is reported when a second
  certificate could exist, whether or not anyone assembles it.
- Each fault is switched on for half of the seeds. A mesh with every fault at once certifies too little.

| Memo | CPU per schedule | Memory with 10 to 12 workers |
|---|---|---|
| One for each worker and mesh size | 7 ms over the first 20,000 seeds | 30 GB, and the run was stopped |
| One for each worker, bounded | Not measured | 12 GB, and the run was stopped |
| One for all workers (chosen) | 4.1 ms over a million | 3.5 GB |

## Runs

| Run | Result |
|---|---|
| Epoch seeds 0 to 149,999, first version | 2 liveness violations: a limit on fetches ([restart.md](restart.md)) |
| Epoch seeds 0 to 999,999 at 9e572a1 | None. 994 million events, 3.4 million epochs, 864,000 takeovers and first claims, 553,000 lost disks. 68 CPU-minutes; 23 minutes at nice 19 on a loaded machine |
| Epoch seeds 1,000,000 to 1,399,999, after the first fix for slow links | 1 liveness violation, in that fix ([bulk-epochs.md](bulk-epochs.md)) |
| Epoch seeds 1,000,000 to 1,999,999 at 728294e | None. 994 million events. 61 CPU-minutes; 7 min 56 s on 12 threads |
| Epoch seeds 2,000,000 to 2,199,999 at 890dc6f; since 728294e, `internal/epoch` differs only by a file split | None. 198 million events. 10 minutes on 4 shared cores, 18 CPU-minutes |
| Epoch seeds 3,000,000 to 3,999,999 at ee16b29 | None. 992 million events. 24 minutes on 3 shared cores |
| Storage seeds 0 to 4,999 at 9e572a1 | None. 13 CPU-minutes |
| 12 mutations | All found: 8 by random schedules, within the first 140 seeds, and 4 by scripts |

## What it missed

- It has no bandwidth and no CPU cost, so it passed a million schedules while a bulk livelock was in the code.
  That class is covered only by one test in `internal/voter`.
- Random schedules are weak where Restart is concerned. Abstaining one round too few first failed at seed 11,801, and only after
  a crashing process's last messages were delayed. Not abstaining in the next epoch did not fail in 30,000 seeds.
  Those rules, the second query and the repeat after a voter change have scripts.
- The voter service, gossip and the pacing of audits are models here.

## Checks that were wrong

Three early reports were errors in the simulator, corrected before it was first committed.

1. The final file had too few receipts once an operator was removed, so it was rightly rejected.
2. Liveness required all servers to hold the newest epoch at one instant, which never happens when epochs come
   faster than gossip. It now requires the epoch that holds the last change.
3. The storage model had no routine scrub, so rot in one tree node that no sample hit stayed for good.
