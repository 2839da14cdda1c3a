# A retired format 1 version was never deleted

**Found by** the operator tester, a model: `operator/retired-version-never-deleted`.

**Cause.** The collector asked whether the path's latest version was retired, and the client whether any later one was. After the path was published again,
mirrors kept a version that no command would restore or retire.

**Fix and test.** Those of [restorable-duplicate-deleted](restorable-duplicate-deleted.md): both use one rule.

**Script.** It passes, and so does its control.
