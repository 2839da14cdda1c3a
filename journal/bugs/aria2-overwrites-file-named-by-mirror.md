# With the manual's aria2 command, a mirror overwrote a local file

**Found by** the serving reviewer, a model: `serving-review/aria2-overwrites-file-named-by-mirror`. A mock mirror named its file `keys/publisher.key`, and aria2 replaced that key.

**Cause.** A Metalink names its output, and `--check-integrity`, from df995f0, turns aria2's renaming off.

**Fix.** The commands of the manual and the dashboard write only below `aria2-downloads`.

**Test.** `TestManualCommandsSaveUnusualFiles` failed with the earlier command.

**Cost.** The file is in that directory. A mirror can still replace earlier downloads there.

**Script.** It passes, and so does its control.
