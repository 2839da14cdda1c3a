# A command that ended by a signal forgot the newest epoch

Found by the history tester, a model (`history/newest-epoch-forgotten`). After SIGPIPE or SIGKILL, a command and a gateway accepted an older version.

**Cause.** Only `Close` wrote the checkpoint, and without a lock.

**Fix.** The client writes it when it adopts an epoch, before any result depends on it, under a file lock that it waits 1 s for. Writing at most once
a second was rejected, since it leaves the same gap. The file and its directory are synced, so that a power loss cannot return it to an earlier epoch.
The first version left that out, on the assumption that a sync costs more than a small read.

**Test.** `TestNewestEpochIsSavedBeforeClose`. It failed on 420af68. `TestCheckpointFileIsSyncedWithItsDirectory` traces the system calls, and failed without the sync. No power loss was simulated, and the lock has no test.

**Script.** Passes: 0 of 2 clients return the old version. It also passes with `--control`.

**Cost.** One small write, a rename and two syncs for each adopted epoch, and an empty `.lock` file in the cache directory. On ext4 at a load average of 118, the median of 31
`get` commands with a new cache went from 39 to 46 ms. With a current cache, which is not written, the same two programs took 36 and 41 ms. A rotating disk was not measured.
