# Bytes that a lost history added and retired stayed for good

**Found by** a model tester. After the merge and the retention period, a mirror still stored such a file, and no purge could name it.

**Cause.** Only an expired pin deletes an object that the ledger lacks, and that of the upload had ended with its certificate.

**Fix.** The merge marks such content. A server that releases an abandoned ledger writes an expired pin for it.

**Test.** `TestReleaseDeletesWhatALostHistoryHasRetired`.

**Cost.** None. The bytes go like those of a failed upload: 17 hours after the release, and not before the retention period after the recovery ends. No purge can name them earlier. The tester's script waits less, and ran as a copy with a shorter lifetime of pins.
