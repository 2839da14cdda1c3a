# Operators without a vote set the voters' time

**Found by** the peers tester, a model (`peers/non-voters-set-header-time`): five lying non-voters stopped all epochs, or had retired bytes deleted 30 days early.
The consensus and trust testers, models too, found [two](wrong-clocks-stop-saving.md) [more](wrong-clock-never-corrected.md) bugs in the same function.

**Cause.** Mesh time was the median over all prefixes, from as few as three samples. It counted admitted prefixes and not answering ones, ignored the server's own prefix,
and gave each half of an even split its own time.

**Fix.** Headers use the median of the voters' keys, with the midpoint of an even count. It needs a quorum or seven samples, and fewer after 30 s. Servers probe voters
that are not their neighbors, and drop the sample of one that does not answer, so that a server that starts later reaches the same median. Retired bytes are deleted only if the local clock agrees.

Our first version used that time for attestations too. A sole voter's wrong clock would then have shifted every mirror's attestations, which readers compare with their own clocks.
With fewer than three voters, mesh time is therefore still the median over prefixes. Rejected: widening the 2 minutes with each stalled round, since faulty voters can stall rounds.

**Tests:** `TestVotersDecideMeshTime` (6 of its 10 cases fail on the released code), `TestHeaderTimeAloneDeletesNoRetiredObject` (seen to fail without the local clock),
`TestNonVotersOutvoteASoleVotersClockExceptInHeaders` and `TestRestartedVoterAgreesWithOneThatSampledAnOfflineVoter`.

**Script:** passes, with and without `--control`, and with `--case=retention`.

**Cost.** Up to one small request in 30 s from each server, and one in 30 minutes from each voter to each other. With one or two voters, a voter's wrong clock shifts the headers' time.
A voter corrects no wrong clock while it reaches fewer than three of four or more voters. A server whose clock is behind keeps retired bytes longer.

The rule for one or two voters caused two regressions, and was [replaced](wrong-clock-shortens-retention.md).
