# Saving stopped for 95 s after proposers crashed during a large update

Found by the second clients tester, a model (`clients2/crashed-proposers-stall-large-publish`).

**Symptom.** Among 10 voters, three successive proposers of a 3 MB change were killed after they had proposed. Their rounds took 12, 64 and 96 s, the last with every voter online again.

**Cause.** A round with a large proposal ended only by its timer, since a busy proposer also misses probes. The transfer allowance is capped at 40 s, and then multiplied by 1.5 for each stalled round.
A restarted proposer broadcasts a timeout at once, but voters that had its proposal ignored that.

**Fix.** A voter times out at once if the proposer's timeout has another incarnation than its proposal. Such a round does not count as congestion. No message changes, and a faulty proposer can end only its own round.

**Rejected**, from the code:

- Capping the allowance after the growth. A change that needs more than about 3 minutes on a slow link could then never be certified.
- Ending the round on any timeout of its proposer. Its timer starts first, so it would shorten every other voter's allowance.

**Test.** `TestRoundEndsAtOnceOnlyIfItsProposerHasRestarted`, seen failing without the fix.

**Script.** The round ended 0 s after the restart. The script passes, also with `--control`. One run each.

**Cost.** None known.

## Proposers that stay offline

One held its round for the whole allowance: up to 60 s in the second such round of an epoch, and 90 s in the third. A late probe cannot tell it from one whose uplink is full, but a failed link can.
Voters now probe the proposer of a large change every second, and time out once its link fails: at once after a crash, and by the transport's timeouts about 12 s after a pause or a cut.

**Test.** `TestOfflineProposersOfALargeChangeAreSkipped`, seen failing without the fix. It replaces a test of the state machine alone, which had no links, and allows 10 s for three rounds where that allowed 45 s for one.

Its links fail at once, which the replaced test did not assume. `TestPausedProposersOfALargeChangeAreSkipped` lets them fail after 12 s, allows 45 s, and took 100 s without the fix.
**Narrowed [later](../length-of-a-round.md)** for proposers that still answer probes: `TestThirdSilentProposerGetsASmallAllowance` took 100 s in virtual time, and now 14.5 s. That is the [withheld proposal](withheld-large-proposal.md) after two stalled rounds.
