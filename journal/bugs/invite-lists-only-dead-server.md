# `operator invite` listed an offline server and omitted the verified one

Found by the operations tester, a model (`operations/invite-lists-only-dead-server`). `get` with the file exited 5.

**Cause.** The file had one server of each operator, chosen by link rate whatever its state.

**Fix.** Verified servers come first, and further servers of each operator fill the list. Unverified ones take what is left: omitting them would
leave the file of a new archive empty. `join` writes its file the same way.

**Test.** `TestArchiveFileListsVerifiedServersFirst` failed before the fix.

**Script.** Passes, with and without `--control`.

**Cost.** None.
