# Equally busy holders sometimes caused further copies

Found by a model that repeated the tests of `upload`. `TestEquallyBusyHoldersGetNoFurtherCopies` failed 15 of 1,347 runs, with 1 to 7 copies too many.

**Cause.** A relay job counted as lagging as soon as a third of the jobs had a receipt. In the traced runs all jobs ended within 50 ms of each other, after 4 s.
A poll that returned between the first and the last receipts marked its job as stalled, and backups started 5 ms later.

**Fix.** That third must have had its receipts for 250 ms. The test is unchanged, and then failed 0 of 1,213 runs.

**Test**, seen failing without the fix: `TestJobDoesNotLagAtTheInstantOfAnotherReceipt`.

**Cost.** The backup of a job that does lag can start one poll later. That was not timed on a real mesh.
