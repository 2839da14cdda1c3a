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

## A second trace

With timestamps in the voter, on 4 CPUs of a loaded machine, one run each. Seconds from the return of the restart command, for the median voter:

| Case | Started | Answers readers | First answers of a quorum | Restart ends | First epoch |
|---|---|---|---|---|---|
| 2,000 reads a second | 1.0 | 4.0 | 7.4 | 10.7 | 13.0 |
| The same, with Restart's queries from the start of the process: four runs | 0.9 to 1.3 | 3.9 to 5.4 | 5.0 to 7.6 | 9.2 to 15.5 | 13.9, 16.8, 19.0, 14.9 |
| Those early queries, and 10 reads a second: two runs | 0.7; 0.8 | 2.9; 3.3 | 3.3; 3.8 | 4.7; 5.7 | 9.4; 9.2 |

**Wrong guess:** that Restart could end before the backlog if it began before the reads. It gained nothing, and was not kept. Even without readers the target is missed.

The cause is the scheduler's delay. Over an open link, a query took a median of 0.7 to 1.0 s from one process to the next, and 3 s at the 90th percentile. The event loop added under 0.2 s at the median.
The path has 13 such hops after the handshakes: 4 in Restart, 4 for the two rounds of abstention, and 5 for the epoch. Usually a third round is lost, because its proposer is late.

In the first 15 s the generator used 27.5 of the 60 CPU-seconds, and the servers 31.8. No part of that is large:

| Work | CPU-seconds |
|---|---|
| Garbage collection, stack growth and the runtime's monitor | 5.7 |
| Peer handshakes | 3.2 |
| The first ranking of the repair plan | 2.8 |
| Serving reads | 2.6 |
| Audits | 1.9 |
| Scans of the stored objects | 1.1 |
| Opening the ledger and the services | 1.0 |

**Roofline.** The starts, the voters' handshakes and their messages need about 5 CPU-seconds, or 2.5 s of the two CPUs that the generator leaves. So 5 s need the votes to go before all other work of all 60 processes.
Go has no priority for a goroutine, and a thread at a low priority would hold up its process's garbage collection. Postponing the plan, the scans and the audits would save a fifth. Postponing reads would break the other targets.
None of these was built. With 16 cores the same restart takes [2.7 to 3.7 s](saving-resumes-with-the-quorum.md#results).

Restart now [repeats fewer queries](aggregate-signatures.md#real-processes). That gained nothing here either: 15.2 and 16.5 s.

## A third trace

At b01715cf, on 4 CPUs of a quiet machine, two runs. Seconds from the start of the first process, until 23 of the 34 voters had reached each state:

| Caught up | First answers of a quorum | Restart ends | Both rounds of abstention end | First epoch | The publish ends |
|---|---|---|---|---|---|
| 4.4; 4.8 | 6.9; 7.0 | 10.9; 12.6 | 11.7; 14.0 | 12.2; 15.1 | Over 90; 69 |

No timer of the protocol is among these seconds: no round expired. Restart's second query and its answer took 4 to 6 s, during the backlog of reads, and a whole round took 0.2 s after it.
With 10 reads a second on a shared machine, at 2c4ae7fb, the first epoch came at 5.3 s, of which 2 s are the start delay.

The publish was the larger fault. For up to 50 s after the first epoch the voters were idle, and waited for its uploads.

| Cause | Evidence | Change |
|---|---|---|
| A read at the limit of pending connections polled every 50 ms, and took no connection that became idle | 2.3 of the generator's 18 CPU-seconds in that loop, and much of 2.7 in Go's scheduler | It waits on two channels (d57d3af8) |
| The publisher's directory came from servers that had just started, and the outage had used up the delay for substitutes | It sent 7,500 files to 15 of 60 servers, and after the certificate 7,345 again | It waits up to 5 s for a directory with a quorum (2c4ae7fb) |
| A holder dropped a source whose address it did not know at the start of a job | By reading; later traces had thousands of such objects | It looks again at each request (c827f417) |
| [Relay jobs deadlocked](upload-relay.md#a-deadlock-among-more-than-32-servers) | With the three changes above, the publish still took 62 and 39 s | Small objects come from the feeder (c827f417) |

Three alternating runs, on 4 CPUs beside another mesh of 60 servers on 24 others, so both versions are slower than above:

| | 7a838f77 | With these changes |
|---|---|---|
| Seconds from the start of a quorum to the first epoch | 14.8, 14.1, 11.3 | **17.3, 19.4, 14.9** |
| Seconds from the restart to the end of the publish | Over 40 in each | 35, over 40, 32 |
| Failed reads of about 28,000 | 7,662, 11,977, 677 | 2,007, 7,056, 199 |

**The first epoch was later in each pair.** My guess is that the upload now runs during Restart, where it was stalled before. That was not traced.
On a shared machine, four runs with these changes had it at 9 to 17 s, and the end of the publish at 19 to 28 s.

**What stands in the way.** The generator still takes two of the four CPUs for 10 s, also while no server answers. Each of its 10,000 waiting reads is a goroutine that polls its own job, and no call site has over 7% of that time.
One queue of parked reads for each unreachable server would remove that, and is a redesign of the scheduler. A limit of 128 pending connections was tried twice, but beside another overload, so those runs show nothing.

| Option in the protocol | Why it was not built |
|---|---|
| One timeout for both rounds of abstention | A quorum at round r could then open round r+2, and Restart's bound on the mesh's position would be false |
| A peer's query counts as its first answer | It saves one hop of 13, and changes the safety argument |

## The commit of a large stage

For 250,000 replacements on a loaded machine, the build took 1.8 s, the check 2.1 s and the commit 3.3 s, most of it the rebuild of the index. They follow each other, so a million take about 29 s.
The rebuild now sorts one bucket while it writes another, and writes both indexes concurrently. One noisy pair of runs gave 2.1 and 1.7 s for additions, and 5.4 and 5.5 s for replacements, so no gain is shown.

`Ledger.Commit` stays on the voter's event loop. No proposal of the next epoch can be built or checked before it ends, and the machine would need a state in which it runs no timer.
A commit of more than 15 s is therefore reported as a disk failure while it lasts. Sending the set before its header would overlap the build with the checks, and was not built.
