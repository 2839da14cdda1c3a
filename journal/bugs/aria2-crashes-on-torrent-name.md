# aria2 crashed for a file named `*.torrent`

**Found by** the serving reviewer, a model: `serving-review/aria2-crashes-on-torrent-name`. The clients tester had seen it too.

**Cause.** aria2 also takes a Metalink whose URL ends so for a torrent.

**Fix.** The commands have `--follow-torrent=false`.

**Test.** `TestManualCommandsSaveUnusualFiles` failed with the earlier command.

**Cost.** None.

**Script.** It expects the output in the working directory, which the command [no longer uses](aria2-overwrites-file-named-by-mirror.md). With only that path changed, it passes, and so does its control.
