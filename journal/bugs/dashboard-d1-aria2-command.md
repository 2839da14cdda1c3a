# A file page's `aria2c` command saved the Metalink under the file's name

Found by the dashboard tester, a model, in a browser on 24 servers. It has no script. The command exited 0, with the data in `NAME.1.EXT`.

**Cause.** The template lacked `--follow-metalink=mem`, and no test ran the printed commands.

**Fix.** The flag is added, and `curl` has `-f` everywhere. The new test then showed that aria2 saves `a&b=c` under another name, and nothing for a name
with a tab, both with exit code 0. The page omits the command for such names. A warning beside it was rejected: the command would still be wrong.

**Test.** `TestDashboardCommandsWriteTheFile` runs the commands of the overview, a directory and 7 file pages in `sh`, against real servers.
It failed for all 7 names before. The commands of an exclusion are not run.
Another model saw it fail without the flag, and again with the command shown for every name.

**Cost.** None.
