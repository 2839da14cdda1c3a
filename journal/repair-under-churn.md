# Repair under ordinary churn

## Problem

Steady reference runs started 70 to 798 repairs a minute, although every offline server returns after 2 minutes. A model logged each started shard
in one run of f74b6b6a: 60 servers in namespaces, 12,000 entries, 180 s at 2% of the reference rate, on a shared machine.

| Cause | Shards | MB | Needed |
|---|---|---|---|
| A fifth copy of a shard with 4 holders | 57 | 10.7 | No. The promise begins below 4 |
| The fourth copy of a shard with 3 | 18 | 0.7 | Yes |
| Its fifth copy, by the second repairer | 17 | 0.7 | As the spare for a repairer that stalls |
| Routine: a new file on an assigned server that its upload missed | 44 | 0.8 | Yes. It is the file's first replication |

With a tenth offline, 2.3% of the shards have exactly 4 holders and 0.27% fewer, so the first row should be 80% of the emergency copies.

## Options

| Option | Result |
|---|---|
| Lower the threshold to 3 | A holder that is gone for good would leave the shard at 4 for 30 minutes. Not built |
| At exactly 4 holders, wait up to 6 minutes for one that is offline (chosen) | Below. It replaces the narrower rule for overloaded holders |
| Below 4, start the second repairer only after a timeout | It would halve what is left, but one false report would then delay the first copy, and each further cheat 15 to 45 s more. That weakens the promise. Not built |
| Count holders by file instead of by shard | No emergency in the run above came from a gap. Not built |

`TestShortOutagesCopyOnlyShardsBelowTheThreshold` runs 80 planners for 16 minutes, with another tenth offline every 2 minutes. Three seeds, 7,168 copies at the start:

| | Copies made | Mean copies at the end |
|---|---|---|
| Without the wait | 134, 156, 161 | 7.13, 7.15, 7.16 |
| With it | 22, 19, 24, all of shards below 4 holders | 7.02 |

The cost: after a permanent loss, a shard stays at 4 holders for up to 6 minutes longer, and `status` shows its files as at risk meanwhile.

## A resumed server

A later run with the wait and another seed had no unverified server without a fault. It started 6 fifth copies of shards with 4 holders, and 93 copies of shards with 3.
One server then started 224 more, for shards with 1 or 2 holders in its own view, in the second in which the run ended its faults. I had not expected this cause, and infer from that timing that it had just resumed:
its passes had expired, and it planned while gossip renewed them. A server whose polls were more than one pass lifetime apart now waits for verdicts, as after a start.
Nobody relies on it then, since it was unverified itself. A test reproduces the cause; no reference run followed.

## What failed

- The first run used the relay emulator, which stalled and then exited on the loaded machine. It started 23,693 repairs, and shows nothing about churn.
- The run with the wait met a load average above 1,000 on 32 cores. Up to 15 servers without a fault were unverified, against 7. It started 22 fifth copies
  of shards with 4 holders, and 271 copies of shards below 4. A run without the wait beside it, with another seed, had 40 unverified servers and started 15,285 repairs.
  These runs are not comparable, so the gain on real processes is not measured. They show that a starved machine makes servers unverified, and so starts repairs that the promise requires.

## On real processes

Three later runs had 60 servers in namespaces, 12,000 entries with about 84,000 copies, 1% of the reference rate, no cheat and no save. For 6 minutes a tenth of the servers was offline, for 2 minutes each.

| Seed | Load average on 32 cores | Unverified without a fault | Emergency shards | Routine | Fetched | Claimed copies at the end |
|---|---|---|---|---|---|---|
| 7301 | 65 to 95 | 0 | 23 | 0 | 0.3 MB | 7.00 |
| 7302 | Up to 860 | Up to 2 | 112 | 0 | 4.8 MB | 7.00 |
| 7303 | Up to 860 | Up to 3 | 260 | 0 | 1.8 MB | 7.01 |

The first run copied 33 objects, or 0.04% of the copies; its logs were not kept. In the others, 239 of 252 logged jobs began with a shard below 4 holders, which the promise requires, and 13 with one at 4.
So churn moves almost no data, but not none: with a tenth offline, 0.27% of the shards are below 4 holders at any time.

## Which repairs the reference runs need

A shard is below 4 holders if 4 of its 7 are unverified, and then gets two copies. The reference load has 10% offline, and 5% cheating who become unverified as they are caught.

| Unverified | Shards below 4 | Repairs among 60 servers | Among 400 |
|---|---|---|---|
| 10% | 0.27% | 46 | 89 |
| 15% | 1.2% | 206 | 394 |
| 25%, after the loss of a further tenth | 7.1% | 1,201 | 2,294 |

So the 153 to 411 of the 400-server runs are in the binomial's range. A small mesh varies far more, since a few fast servers hold most regional copies. Seed 9612 also loses the fastest tenth, and its count depends on how much of that is detected before the run ends.
A model logged each planned copy, with every claimant that did not count, in one run of each seed at b01715cf:

| Seed | Planned copies | Cause | Needed |
|---|---|---|---|
| 9612 | 157 | The fourth copy of a shard with 3 holders | Yes |
| | 152 | Its fifth, by the second repairer | As the spare for a cheat |
| | 4 | The fifth copy of a shard with 4 holders | No |
| 9611 | 1,135, with 1.6 GB | One server, in the seconds after a pause of 45 s | No |

In seed 9612 every uncounted claimant had an injected fault. None was honest and briefly unverified, and none lacked an epoch or an audit, which had been the guesses. 274 of those copies started.

A server looks offline when its attestation is 55 s old, so a pause of 25 s suffices to see running servers as offline. The rule for a resumed server began only at 2 minutes.
After a pause of 20 s it now keeps its plan for 7.5 s, or three exchanges of gossip (ca1fe05a). That wait never ends later than 2 minutes after the pause began. How many of the 1,135 had started was not recorded.

The spare stays, although it is half of the remaining bytes. If it waited for the first repairer's claim, a false claim would delay the first real copy by 60 s. If it waited for the audit, it would usually start anyway.

The 6.5 claimed copies in the reports of those runs were an error of the measurement: a server that was offline for the whole run was never polled (18cfe22f). One pair of runs showed 6.28 before and 7.01 after.
