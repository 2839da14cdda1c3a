# A sole voter behind its anchor refuses the history that every mirror has followed (open)

**Found by** the second recovery reviewer, a model, on real processes. After a recovery without a save, the voter got a new data disk, and its mirror followed a returning history. The voter stayed at 503. A regression of db79d18.

**Cause.** The [exception for a followed history](followed-history-refused-behind-anchor.md) needs another voter, and the anchor does not record whether files have changed since the recovery.

**Not undone,** by the last saving fixer, a model. The [old bug](voter-behind-anchor-imports-lost-history.md) was worse: if files had changed, the same import undid those saves. This one loses nothing.
By reading, emptying `anchor` ends it.

**Test:** `TestKnownIssueSoleVoterBehindItsAnchorRefusesAFollowedHistory`.
