# A merge gave up the files of an offline disk for good

**Found by** a model tester. While a further disk was unmounted, the merge said that no server had 18 of 20 lost files, and named `--skip-missing`. The server then deleted its abandoned ledger, the only record of their paths.

**Cause.** A server answers "not stored" for the files of an offline disk, both to the merge and to the guard of its own ledger.

**Fix.** Servers report their offline disks, and a merge calls no file missing while an active one has any. A server with one keeps a ledger that has skipped files, and inspects it again when the disk returns or is removed.

**Test.** `TestMergeCallsNoFileMissingWhileADiskIsOffline`, `TestLedgerWithASkippedFileStaysOnItsHolder`.

**Cost.** `--skip-missing` needs `disk remove` for each failed disk first.
