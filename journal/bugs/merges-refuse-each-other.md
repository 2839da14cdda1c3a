# After several recoveries, every server's merge named another server to merge first

**Found by** a model tester, in 1 of 4 recorded runs with three recoveries. No order of merges succeeded, and the only way on was the flag that may publish retired files.

**Cause.** Each server had been offline for the end of a different generation, so each lacked a retirement that another had.

**Fix.** A merge that refuses across generations certifies the marks of the contents that its own histories have retired, and a mark for each such history. That changes no path.
Its server then stops reporting those retirements, the other merge leaves the marked contents retired, and the first can follow.

| Option | Why not |
|---|---|
| The latest generation goes first | It publishes what an earlier one has retired |
| Servers report their retired contents, and the plan leaves them out | An unproven answer could then make a merge drop files |
| Refuse only if the contents overlap | Two servers can still block each other |

**Test.** `TestMergesOfTwoRecoveriesReviveNothingAndBothFinish`. The recorded run passes with the same seed.

**Cost.** One epoch, and up to two refusals. An earlier generation may now be merged first, and the later one's versions of the same paths then become copies.
The marks name contents, so one that a history has retired at only some of its paths can appear at those until that history's merge.
