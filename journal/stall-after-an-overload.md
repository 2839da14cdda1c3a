# The stall after an overload

In [the soak](soak-under-format-4.md), no epoch followed the last heal for 160 s, with idle CPUs and 27 rounds. A model traced and tested all of this.

## Evidence

The soak was repeated with its seed and 306 processes, 20 reads a second and a trace of each round, on 16 shared cores. They saturated after each heal, and the schedule fell 100 s behind.
**It did not show the 160 s.** After the first heal, seven rounds failed in 60 s, and after the last one the next epoch took 20 s. A quorum was present: 61 of 68 voters.

| In the trace | Consequence, from the code |
|---|---|
| In one round, the voters' counts of stalled rounds ranged from 1 to 6 | Their timeouts differed by a factor of 8, and the difference never shrank |
| 8 voters were offline throughout | From 3 stalls on, a proposer waited half of its own timeout for their locks. Voters with a count lower by 2 timed it out, and all counts grew |
| Rounds that abstaining voters ended within 0.2 s counted as stalled | Timeouts grew although no timer had expired |
| A third of the voters skipped a proposer that was building, and it then joined them | Skips were used up. After 16, an offline proposer cost a whole timeout, of up to 130 s |

16 skips and 11 stalls are 27 rounds, and 11 growing timeouts are 171 s. That fits the soak, but is an inference.

## The fix

The simulator got an overload schedule, which requires an epoch within 5 s of the last slow message. Each row includes those above it.

| Change | Failing schedules of 300 |
|---|---|
| None | 60, of which 28 exceed 30 s |
| The wait for locks is at most T/4, and a missed lock is broadcast. A disconnected proposer is always skipped, and a slow build is not. An early end without a proposal is no stall | 6 |
| Disconnected voters count toward a blocked round. In those 6 the quorum mostly needed an abstaining voter, and the others waited for their grown timers | 1 |
| A voter whose lock the proposal misses times out at once | 0, and 0 of 5,000 |

The changed timing made `TestSlowCheckIsCertifiedInItsFirstRound` fail: voters that had just committed joined the timeouts of quicker ones. They no longer do.

On 34 real voters, with 6 killed and the others paused at random for 100 s, the next epoch came after 0.6, 4.1, 4.2 and 6.0 s before, and 0.4, 0.4, 0.4 and 0.6 s after (seeds 1 to 4, a loaded machine).

| Option | Why it was not built |
|---|---|
| A timeout that depends on the round's number, and so is equal on all voters | Each skipped offline proposer would lengthen it |
| A lower cap on the timeout | Links that are slower than the cap would never certify |
| A flag for abstention in the timeout message | The voters already know who is disconnected |

## Wrong guesses

- I expected too few honest voters, a change that no proposer could build, or refused vote claims. The trace and the logs had none of them.
- I suspected the dial backoff. Each resent timeout dials at once.
