# An unreadable `.pending` directory caused a cancellation in each command

**Found by** the third publish reviewer, a model, from the code. A fixer, a model, replaced the directory with a link to itself: three runs of `publish` with an unchanged file then certified three epochs, against none before.

**Cause.** The directory [may hold the record](unreadable-pending-log-skips-cancellation.md) of an abandoned change, and no command can list or remove that record.
A cancellation applies to every publisher, so frequent commands can [starve a slow one](abandoned-change-undoes-publish.md).

**Test.** `TestUnreadablePendingLogCausesOneCancellation`, the former expected failure.

**Rejected.** Skipping the cancellation lets an abandoned change undo a confirmed one. Failing the command lets a cache stop a save.

**Fix,** by the publishing fixer, a model. After its cancellation the command renames the directory, so later commands start a new one. A record that another process writes between
those two steps is hidden, but its change is found by its [intent](abandoned-change-undoes-publish.md#intents).

**Cost.** The renamed directory stays. If the cache itself is not writable, the rename fails and each command still cancels.
