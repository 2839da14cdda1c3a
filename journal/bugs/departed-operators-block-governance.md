# Departed operators blocked governance

**Found by** the operations tester, a model (`operations/departed-operators-block-governance`): after two of three operators had left with `server remove`, as the manual said,
no operator could be admitted or removed again.

**Cause.** Governance needed two other operators wherever two were not removed, also if they had no server.

**Fix,** in [format 3](../format-3.md). Only operators with an active server raise the required number. The others may still sign. The admins alone can upgrade an archive that is
blocked already, and they cannot lower the number, since removing another's servers needs governance. The manual names `operator remove` for a last server.
Rejected: removing an operator with its last server, which is final and would surprise one that replaces a machine.

**Test:** `TestGovernanceWaitsForNoOperatorWithoutAServer`, seen to fail with the rule disabled.

**Script:** passes, with and without `--control`.

**Cost.** In an archive with at most two other storing operators, one whose servers are all excluded no longer raises the number either.
