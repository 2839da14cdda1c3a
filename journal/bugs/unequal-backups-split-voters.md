# Voters with unequal backups disagreed about a returning history

**Found by** the last reviewer, a model. It restored four voters, one from a backup that was two epochs newer.
They disagreed about the returning history in 4 of 4 runs before the fix, and in 0 of 3 after it.

**Cause and fix.** Those of [a recovery that had saved nothing](restore-id-discards-returning-history.md).

**Test.** `TestVotersWithUnequalBackupsAgreeOnAReturningHistory` gives one history to a voter with each of three backups. It failed without the fix.
