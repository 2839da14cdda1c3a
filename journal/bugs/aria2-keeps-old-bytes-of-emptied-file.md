# aria2 kept the old version of a file that became empty

**Found by** the serving reviewer, a model: `serving-review/aria2-keeps-old-bytes-of-emptied-file`. It exited 0, and saved the new version under another name.

**Cause.** An empty file has no piece to check, so aria2 renames it.

**Fix.** The commands have `--allow-overwrite`.

**Test.** `TestManualCommandsSaveUnusualFiles` failed with the earlier command.

**Cost.** None.

**Script.** It expects the output in the working directory, which the command [no longer uses](aria2-overwrites-file-named-by-mirror.md). With only that path changed, it passes, and so does its control.
