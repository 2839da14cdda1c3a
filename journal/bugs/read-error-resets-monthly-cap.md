# One `EMFILE` restarted the monthly count at 0

**Found by** the operations tester, a model: `operations4/read-error-resets-monthly-cap`. A server sent 1.7 MB under a cap of 1 MB.

**Cause.** Any failed read of `bandwidth.json` counted as an unused month, and the next save overwrote the file.

**Fix.** After a postponed read, each use of the count reads the file again, and nothing overwrites it meanwhile. `EIO` is retried for 2.5 s. A damaged or refused file still counts as 0, with a warning.

**Test.** `TestPostponedReadKeepsTheMonthlyCount` failed without the fix.

**Cost.** While the file cannot be opened, only the bytes since the start count.

**Script.** It passes, and so does its control.
