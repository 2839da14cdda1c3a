# A voter behind its anchor refused the history that the other voter had followed

**Found by** the recovery reviewer, a model, on real processes. After a recovery without a save, one of two voters followed the returning history. The other had a new data disk, and refused it for good, which stopped saving. A regression of db79d18.

**Cause.** The [test for a lost history](voter-behind-anchor-imports-lost-history.md) cannot see whether files have changed since the recovery.

**Fix,** by the saving fixer, a model. It does not apply if the anchor has at most three voters, and one of them sends the history.

**Test,** seen to fail: `TestVoterBehindItsAnchorFollowsAnotherVoter`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** None known. The bug stays open with [more voters](absent-voter-passes-intact-anchor.md), and with [only one](sole-voter-refuses-followed-history.md).

**db79d18 stays,** by the judgement of the last saving fixer, a model. The [old bug](voter-behind-anchor-imports-lost-history.md) was worse: it undid confirmed saves after the same replacement of a disk.
The open case loses nothing. With one such voter among four or more, the others have a quorum, and their next epoch ends the refusal. If the quorum needs it, its operator empties `anchor`.
