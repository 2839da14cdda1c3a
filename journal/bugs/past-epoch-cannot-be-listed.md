# A cited epoch could not be listed after old versions were retired

Found by the command-line tester, a model (`cli/past-epoch-cannot-be-listed`). With 70,000 such versions, `ls`, `get -r`, `verify` and `export` failed
at 4,096 pages.

**Cause.** A walk resumed only after a result, so the pages without one accumulated.

**Fix.** An interrupted scan returns the last key that it examined. A listing can resume only after a child, so it uses a scan to find the next one. A
cursor in the query was rejected, since earlier servers refuse unknown keys, and better page summaries would change the certified format.

**Test.** `TestPastEpochIsListedAcrossManyVersionsThatWereRetiredLater`. It failed before the fix.

**Script.** Passes: all four commands succeed. It also passes with `--control`.

**Cost.** None. Such a walk still reads every page of those versions.
