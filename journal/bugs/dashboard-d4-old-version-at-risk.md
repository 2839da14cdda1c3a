# An old version at risk linked to the healthy current version

Found by the dashboard tester, a model, in a browser on 24 servers. It has no script.

**Cause.** The status named only paths.

**Fix.** Rows name the epoch of an old version and link to it. `status` prints it too, from the new `version_epochs`. `paths` keeps its type, for existing programs.

**Tests.** `TestStatusNamesTheOldVersionAtRisk` failed before the fix, and `TestOldVersionAtRiskLinksToThatVersion` fails with it disabled.
Another model saw the first fail with `version_epochs` zeroed, and the second without the link's epoch.

**Cost.** None.
