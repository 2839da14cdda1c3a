# A retirement beside a stage made an honest server claim files that it had withdrawn

**Found by** a model tester: the server then signed an audit loss, and repairs relied on its absent copies.

**Cause.** When the last published version of a staged object was retired, the object's epoch moved from its publication to its batch. That is an earlier epoch than the current one, so no holder noticed, and the object left their gaps.

**Fix.** An object that was staged before its retirement has been required without a break, and keeps its epoch. That needs no new stored field.

**Test.** `TestRetirementBesideAStageKeepsTheEpochOfItsObject`. The tester's script passes.

**Cost.** During an upgrade, servers of two releases disagree about the epoch of such an object. That matters only to a holder that also lacks it.
