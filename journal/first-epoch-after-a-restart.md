# The first epoch after a restart of all servers

The target is 5 s from a quorum's return, with 60 servers, 2,000 reads a second and a bulk publish on 4 CPUs. **It is still missed.** A model traced this.

On a quiet machine at b734f7b5, in seconds from the return of the restart command, in three runs:

| Event | Seconds |
|---|---|
| The median process has started | 0.7; 0.9; 1.4 |
| It answers readers | 1.8; 3.0; 4.3 |
| The backlog of reads has ended | 7.2; 14.0; 13.6 |
| The median voter has finished Restart | 8.2; 14.6; 14.8 |
| The first epoch | 10.3; 16.8; 16.2 |

Restart ends only after the backlog, and the rounds then take about 2 s. In a profile of the first 9 s, the load generator had 48% of the CPU time, with 9% in its dials.
Peer handshakes had 9% and the ranking for the repair plan 3%. So each server gets about 35 ms a second. Without that backlog, the soak's 69 voters certified 0.7 s after the first had finished Restart.

| Change | Effect |
|---|---|
| Restart's queries overlap with the start delay | Tested in virtual time |
| After five operators agree, no poll outlasts the start delay. The first routine comparison of histories, which delayed readiness, comes after it | Tested in virtual time |
| A poll that times out is repeated with the same peers, and dials no others | Tested in virtual time |

No gain was measured on real processes. With all three, on a machine with a load average of up to 360, one run took 18 s, and one with 100 reads a second 12 s.
What remains is the CPU time of a server's start and of the clients' retries.

## The commit of a large stage

For 250,000 replacements on a loaded machine, the build took 1.8 s, the check 2.1 s and the commit 3.3 s, most of it the rebuild of the index. They follow each other, so a million take about 29 s.
The rebuild now sorts one bucket while it writes another, and writes both indexes concurrently. One noisy pair of runs gave 2.1 and 1.7 s for additions, and 5.4 and 5.5 s for replacements, so no gain is shown.

`Ledger.Commit` stays on the voter's event loop. No proposal of the next epoch can be built or checked before it ends, and the machine would need a state in which it runs no timer.
A commit of more than 15 s is therefore reported as a disk failure while it lasts. Sending the set before its header would overlap the build with the checks, and was not built.
