# In format 1, `retire --old-versions` reported success and recorded nothing

**Found** by the operator tester, a model. The command printed "Retired" for a replaced version, and `restore-versions` made it
public after the upgrade.

**Cause.** Format 1 cannot retire a replaced version. The plan dropped it, and an empty plan means that everything is retired
already.

**Fix.** The plan fails, and names `admin upgrade`, if it selects a restorable version without the live one. Retiring the live
version too is enough in format 1, since `restore-versions` leaves out a path that was retired later.

**Test.** `TestRetireInFormat1NeverLeavesASelectedVersionRestorable`, seen to fail without the fix.
`operator/retire-before-upgrade-ignored` passes, unchanged, with and without `--control` (one run each).

**Cost.** In format 1 such a command exits 1. It had no effect before.
