# Every version of a URL without a time was dated 1970

**Found by** a model tester. rsync kept a replaced file of equal size, and Python could not zip it.

**Cause.** The unknown time was stored as 0.

**Fix.** Such a file gets the time of the import.

**Test.** `TestFileWithoutATimeHasThatOfTheImport`.

**Cost.** None. Files that are already saved keep their time.
