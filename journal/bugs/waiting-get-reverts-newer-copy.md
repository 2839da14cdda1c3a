# A `get -r` that had waited reverted the copy to an older epoch

**Found by** a model tester: `clients/waiting-get-reverts-newer-copy`. Overlapping runs of a timer all exited 0, and left an old version.

**Cause.** A run selected its epoch, and then waited for the tree's lock, in no order.

**Fix.** It takes the lock first. If OUTPUT does not exist, it selects first, so that a misspelled path creates nothing, and selects again if the directory is not empty once it has the lock.
Selecting again only after a wait would miss a run that is slow between its selection and the lock. Always selecting twice would cost round trips.

**Tests.** `TestWaitingGetSelectsItsEpochAfterTheWait` and `TestGetDoesNotRevertACopyThatAppearsAfterItsSelection` failed without the fix.

**Limits.** Runs with different selections have different locks, and some network file systems have none.

**Cost.** None, except that the lock is held during the selection.
