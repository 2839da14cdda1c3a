# `events` showed `files_at_risk` without its `files_safe`

**Found by** a model tester, after five servers had started within 10 s.

**Cause.** The merge judged each event alone. Logs that never had the start voted against the end.

**Fix.** A period that stays open ends if most of the running logs with its start have its end. That applies to a lost quorum and an absent server too.

**Tests.** `TestPeriodEndsIfMostLogsWithItsStartSaySo`. The script passes.

**Cost.** One pass over the merged events.
