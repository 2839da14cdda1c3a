# A clock that was set during an outage left two voters hours ahead

**Found by** the third reviewer, a model (`third-review/corrected-clock-keeps-old-offset`): with every clock right, headers were 5 hours ahead and both voters
were unverified until a third operator returned. The release did not have the bug.

**Cause.** [Our fix](wrong-clock-shortens-retention.md) keeps the last median's correction while too few clocks answer. A step changed that correction only
if the server had samples, and nothing else ever ended it. A suspension and a gradual correction also left it wrong.

**Fix.** Every step adjusts the correction. It is dropped once every other voter that answers is closer to the uncorrected clock; a sole voter compares
with all its peers. Without samples, the offsets absorb a step that reduces them. The same holds for the reported clock, so two suspended voters do not confirm each other's error.

Rejected: dropping the correction at every step, with which a clock that becomes wrong during an outage moves both voters. Also rejected: an expiry,
which brings back [one-wrong-clock-moves-three-voters](one-wrong-clock-moves-three-voters.md) in a long outage.

**Tests,** seen to fail: `TestClockChangeWithoutAMajority` (6 of 8 cases) and `TestSuspensionWithoutAMajority` (3 of 3).
The script passes with and without `--control`. The five earlier scripts about clocks pass; their controls were not rerun.

**Cost.** By the code, while fewer than three prefixes answer: two clocks with the same error lose their correction, and a machine that has
a wrong clock and is also suspended can shift the time until a third clock answers.
