# On slow peer links, a large change stopped other saves

Found by the core tester, a model (`core/large-publish-stalls-on-shaped-peer-port`).

**Symptom.** Among 7 voters whose peer ports send 1 Mbit/s, an update of 9,000 files (3 MB) takes 8 minutes or more, and saves of 9 bytes exit 5 meanwhile.

**Cause.** One copy takes 25 s, and a proposer sends three. A round allows 1.5 s for them at first, since it assumes 8 MiB/s. Each round that times out leaves its copies in the
send queues, fetches add more, and epochs with small changes lower the allowance again. The tester suspected the submitter's retries, but they matter little.

**Attempts,** in virtual time with unbounded send queues, beside a small change every 5 s:

| Change | Large change | Copies sent | Slowest small change |
|---|---|---|---|
| None | Not certified in 1 hour | 1,364 | 102 s |
| Submitter assumes 16 KiB/s | Not in 1 hour | 1,209 to 1,414 | 99 s |
| Largest allowance after the first timeout | Not in 10 minutes | 134 | 102 s |
| Allowance capped at 160 s, not 40 s | Not in 10 minutes | 271 | 2 s |
| Both of the last two | Not in 10 minutes | 149 | 156 s |
| Rounds assume 64 KiB/s, capped at 400 s | 109 s | 16 | 74 s |

Only the last one certifies the change, and small saves still exceed their 45 s. It would also let a proposer that crashes, or names a large size, stop every archive for over 3 minutes.
None was kept.

**Fix.** The transfer no longer happens within a round: see [replication](../../docs/design/epochs.md#replication). In that test the large change took 82 s and 17 copies.
The rules of voting and the signed messages are unchanged, and a voter of an earlier release fetches the change set.

Replication starts only after a large proposal has timed out, because it sends more copies and was not measured on separate machines.
Changes of 600 kB on uplinks of 8 MiB/s with a round trip of 90 ms, in virtual time without CPU cost, one run each:

| Voters, changes | Relays: time, copies of each | Replication |
|---|---|---|
| 7, 24 | 6.8 s, 10 | 3.7 s, 8 |
| 31, 1 | 1.2 s, 37 | 1.7 s, 109 |
| 31, 24 | 13.1 s, 39 | 8.6 s, 70 |

Random receivers measured the same as the chosen ones, which make the doubling certain. Rejected from the code: replicating into the pools, where voters would keep an abandoned change alive for each other.

**Tests,** each seen to fail without its part of the fix: `TestLargeChangeDelaysNoSmallOneOnSlowLinks`, `TestReplicatedChangeIsProposedWithoutItsBytes`, `TestLargeChangeIsCertifiedWithoutReplication`,
`TestReplicatedChangeIsNotProposedWithoutASubmission` and `TestCacheEvictsFromTheLargestAccount`.

My first version crashed a voter that cached a change before its first epoch. Repeated runs of the package found that, and `TestVoterStartsWithACachedChange` keeps it.

**Script.** It passes, and so does its control. The update took 131 and 151 s, and the slowest small save of the first run 6.8 s.
With two of the seven servers on 8c0cff3, which lacks the methods, it took 127 s and no save failed (one run). With shaped downlinks too, it took 89 s (one run).

**Cost.** Four peer methods, up to 32 MiB of memory, and one round trip before each large submission. A faulty voter can keep replication active.
Six concurrent publishes of 8,000 files among seven unshaped servers took 4.2, 4.9 and 4.4 s, against 4.7, 4.1 and 3.8 s before, alternately on a loaded machine.
A member that fills the caches with variants of a publication returns it to the earlier behavior.

## A quorum that needs an earlier release

The third consensus tester, a model, suspected a stall during a rolling upgrade. A voter that had stopped still counted as having the methods, so proposals waited for a quorum of copies that could not form.
An unreachable voter no longer counts. `TestReplicationEndsWhenTheQuorumNeedsAnEarlierRelease` was seen to fail without that. Not shown on real processes.
