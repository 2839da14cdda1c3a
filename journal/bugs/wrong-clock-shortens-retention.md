# One wrong clock of two voters shortened the retention period

**Found by** the consensus reviewer, a model (`consensus-review/wrong-clock-shortens-retention`): a retirement was dated 2.5 hours in the past, and a copy was deleted 20 s later.
It also found [one-wrong-clock-moves-three-voters](one-wrong-clock-moves-three-voters.md). The release had neither bug.

**Cause.** [Our fix](non-voters-set-header-time.md) took the midpoint of two voters' clocks, or a sole voter's clock, even where other operators could outvote the wrong one.

**Fix.** With two voters' samples, the median over prefixes is the third clock: it corrects one wrong voter, and cannot move two that agree. A sole voter follows it, as in the release.
When the third clock stops answering, a server keeps its last correction and reports the corrected time, so the midpoint stays right. Samples of all unreachable peers are dropped,
because one voter otherwise kept the third clock for an hour while the other had lost it. Two voters that never had a third clock, in an archive of three operators, date headers by the later clock.

Rejected: storing the local time of a retirement. Audits and draining compare that field with other times, and the header would still be wrong.
Also rejected: no midpoint for three voters, with which a server that starts with a wrong clock beside one peer is never corrected.

**Tests,** seen to fail: `TestHeaderTimeOfOneOrTwoVoters` (5 of 6 cases) and `TestCorrectedClockStaysCorrectedWhenAServerStops` (3 of 3).

**Cost.** A majority of lying prefixes can set a sole voter's header time. That stops no epoch, and deletion also needs the local clock.
With only two prefixes, a wrong clock shifts headers by half its error, as in the release.

**Script:** passes, with and without `--control`. So do the three scripts of the earlier fix, whose other cases also pass.
`TestKnownIssueNonVotersSetASoleVotersHeaderTime` shows the first cost. The kept correction caused [a regression](corrected-clock-keeps-old-offset.md).
