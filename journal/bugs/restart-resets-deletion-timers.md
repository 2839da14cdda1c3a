# Restarts postponed the deletion of surplus copies and orphans

Read from the code by the storage tester, a model. A server that restarts daily never reached the 2 days of a surplus copy, and one that restarts twice a day never the 17 hours of an orphan.

**Cause.** Both timers began with the process.

**Fix.** `surplus.state` keeps the time of each retraction. A pin of an earlier process is dated by the newest of its own file and its orphans' files,
since the pin is written when an upload begins. No condition for a safe deletion changed: the 5 minutes after a retraction start again, and only a certificate expires a pin.

**Tests**, each seen to fail without the fix: `TestRestartDoesNotExtendTheLifetimeOfSurplusCopies` and `TestRestartDoesNotExtendTheRetentionOfOrphans`. Neither case was run on processes.

**Cost.** A clock that is set forward across a restart shortens these two delays. Either costs only a new transfer.
