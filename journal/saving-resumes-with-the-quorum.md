# Saving resumes with the quorum

## The problem

A soak stalled for 96 and 150 s after its quorum had returned. Runs with 68 voters showed four causes in the voter.

| Cause | Evidence |
|---|---|
| Restart needed one quorum to answer two consecutive queries, and dropped a query 200 ms after any quorum had answered | With 0 to 2 s of jitter, 25 queries and a publish of 52 s |
| Proposals were built and checked on the event loop, so CPU time ended rounds, and that counted as congestion | Allowances of 90 and 135 s, also for a change set that every voter had |
| Replication then polled every voter from every voter | Up to 5,500 calls a second |
| Timeouts were resent at up to 8 s, and Restart's queries at up to 4 s | By reading; the simulator's outage schedules fail with the old cap |

## Restart

The second query exists to find an instant at which no member of the quorum had lost its state between its answers. That needs no *consecutive* queries.
Each incarnation has an interval, from the arrival of its first answer to the latest query that it answered, and Restart ends when a quorum's intervals share a query.
The instant is that query's sending, so the argument is the old one, and no answer is ever too late.

An earlier experiment simply kept old answers. Its danger is a late answer to an old query that carries no lock, and withdraws the lock that a newer answer offered. Answers below the sender's latest query are therefore ignored.
The script with three disk losses among seven voters still needs the second query, and discarding late answers breaks liveness at seed 3,765 of the slow schedules. The wait of T/5 for further answers is gone.

## Timers

| Option for a check of 30 s | Verdict |
|---|---|
| Let the timeout grow until it covers the work | Nine rounds of 1.5 times, each with a new header to check |
| An allowance from the change set's size | The slowest operation is a few bytes |
| Voters report progress to the proposer, which extends the round | Linear traffic, but a lying proposer gets the whole cap, and heartbeats queue behind the transfer that they report |
| A voter's timer stops while it works, and the proposer sends heartbeats while it builds (chosen) | A round ends only with a quorum of timeouts, so the voters that still work keep it open without any message |

The same argument removes the transfer allowance from voters that have the change set. They keep 2T of it, so that an ordinary transfer causes no resends.
Quick voters must not pull slow ones into their timeout, so "more than f have timed out" no longer ends a slow proposal's round at once.
A lying proposer gains 4T by heartbeats, and more only while entries are staged. The allowance after a large epoch and the delayed check of a relayed proposal are gone.

A run of 20,000 seeds of each schedule found two faults that 3,000 had missed. A process that was paused for an hour during its build added that hour to its round, so the added time is now capped.
And restarted voters, which abstain, could doom the round of a locked large proposal while the others waited 3 s for it, so a locked voter joins their timeouts at once.

A later run of 20,000 found a stall of over 15 minutes, at seed 8,574. One of three voters missed the proposal of round 16, and the proposer allowed it 130 times its own build time.
That allowance now grows linearly, to 9 times in that round. It must grow at all, since f liars and the quick voters can form a quorum of timeouts while a needed voter still checks.

## Traffic

| Path | Before | Now |
|---|---|---|
| A stalled round | Every voter to every voter, at up to 8 s | To the voters whose timeout is missing, every second. Voters that reach each other send nothing |
| Replication | Every pair, every 0.05 s + 5 ms for each voter, while a change is cached | At most twice for each pair and change, and again after a failed round. A query announces the asker's copy |
| A submitter that reached no voter | Retried a change of 4 MiB after 16 s | Notices a returned voter within a second, without a call. Found by looking for the target's worst case, and then shown by a test |

Replacing replication by a tree that the submitter drives would need no queries at all. It was not built: it puts log2(n) cold transfers before every large proposal, also on quick links.

## Results

34 voters as processes on loopback, while a publish of 7,500 files runs. The machine's 32 cores were shared, at load averages from 38 to 340. Three alternating runs, in seconds.
The new version also has freshness certificates and fenced publications, so the gains are not those of each change alone.

| From the end of the fault | 29ef398 | Now |
|---|---|---|
| All 60 servers killed for 15 s, 200 reads/s on 16 cores: a voter shows a new epoch | 15.8, 15.6, 15.5 | 3.7, 3.7, 2.7 |
| The same: the epoch that completes the publish, which first finishes its uploads | 18.5, 19.0, 18.4 | 7.1, 8.8, 6.3 |
| Half of the voters cut off for 25 s: the next epoch | 2.0, 1.7, 1.8 | 2.3, 1.5, 2.5 |

The gain after a restart is that of the restore delay. Two of the remaining seconds are catch-up's wait for peers that are all starting.
The partition did not show the old faults at this size: they need jitter or saturated cores, which only the simulator reproduces reliably.
One run with 2,000 reads/s on 4 shared cores, before readers stopped polling the voters, still needed 21 s for its first epoch.

A commit of 400,000 staged files among four voters was certified in round 0. In the simulator, 3,000 slow schedules were live, and each of 3,000 outage schedules had an epoch within 5 s.
