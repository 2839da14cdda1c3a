# A command that ended by a signal forgot the newest epoch

Found by the history tester, a model (`history/newest-epoch-forgotten`). After SIGPIPE or SIGKILL, a command and a gateway accepted an older version.

**Cause.** Only `Close` wrote the checkpoint, and without a lock.

**Fix.** The client writes it when it adopts an epoch, before any result depends on it, under a file lock that it waits 1 s for. Writing at most once
a second was rejected, since it leaves the same gap. The write is not synced, so a power loss can still return the file to an earlier epoch: a sync
costs more than a small read.

**Test.** `TestNewestEpochIsSavedBeforeClose`. It failed on 420af68. The lock has no test.

**Script.** Passes: 0 of 2 clients return the old version. It also passes with `--control`.

**Cost.** One small write and rename for each adopted epoch, and an empty `.lock` file in the cache directory.
