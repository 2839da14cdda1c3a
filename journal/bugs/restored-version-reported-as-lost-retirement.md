# A restored version was reported as a lost retirement

**Found by** the recovery reviewer, a model, on real processes. `lost-changes.json` told an operator to retire versions that `restore-versions` had restored. A regression of db79d18.

**Cause.** The comparison took every version that is no longer retired for a lost retirement.

**Fix,** by the saving fixer, a model. A retirement that the archive has converted into a supersession is no lost change.

**Test,** seen to fail: `TestRestoredVersionIsNoLostRetirement`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** None known.
