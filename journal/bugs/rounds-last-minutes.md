# Rounds lasted minutes although a quorum was connected

**Found by** a model tester, during bulk loads on 600 and on 60 servers: rounds of up to 224 s, and 46 s without an epoch.

**Cause.** A proposer got the time to commit all stages together. A change set that a fault had lost multiplied the next one's allowance by 8.

**Fix.** [The time of the largest stage, and an allowance that doubles](../length-of-a-round.md).

**Tests,** seen to fail: `TestProposerThatOnlyBuildsGetsTheTimeOfOneStage`, `TestBulkSchedulesResumeWithTheQuorum` and `TestThirdSilentProposerGetsASmallAllowance`. The runs themselves were not repeated.

**Cost.** 1 MB among 7 voters at 1 Mbit/s took 33 s against 30 s, in virtual time.
