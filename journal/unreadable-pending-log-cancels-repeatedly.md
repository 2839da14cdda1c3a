# An unreadable `.pending` directory causes a cancellation in each command (open)

**Found by** the third publish reviewer, a model, from the code. A fixer, a model, replaced the directory with a link to itself: three runs of `publish` with an unchanged file then certified three epochs, against none before.

**Cause.** The directory [may hold the record](unreadable-pending-log-skips-cancellation.md) of an abandoned change, and no command can list or remove that record.
A cancellation applies to every publisher, so frequent commands can [starve a slow one](abandoned-change-undoes-publish.md).

**Test.** `TestKnownIssueUnreadablePendingLogCancelsInEveryCommand`.

**Rejected.** Skipping the cancellation lets an abandoned change undo a confirmed one. Failing the command lets a cache stop a save.

**A fix is left to try:** after one cancellation, rename the directory, so that later commands start a new one. It must not hide a record that another process writes meanwhile.
