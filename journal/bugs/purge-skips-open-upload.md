# A purge skipped the objects of a running upload

Found by the storage tester, a model: `storage/purge-skips-open-upload`. While another publish named the same bytes, a purge deleted them nowhere, and was never repeated.

**Cause.** An open pin protected its objects whatever its epoch, and the collector recorded the purge as done. The purge was one pass, which every writer could miss.

**Fix.** A purge is a state that each writer checks.
- `RemoveVoided` ignores a pin whose receipt the purge has voided, open or not. The upload then answers "purged" in place of a receipt.
- Each commit is followed by a check of its objects. The writer renames and then reads the ledger, and the collector does the reverse, so one of them sees the object.
- Each pass of the collector truncates and unlinks the temporary files of purged objects, and fails their writes. A batch may stay open for hours on a slow link.

**Rejected.** Retrying when the pin closes: a long upload would keep the bytes past the promised minute. Scanning every purge in each pass: 3 system calls for each ID ever purged, every 30 s.

**Tests**, seen to fail at 420af68: `TestPurgeDeletesBytesThatARunningUploadHasPinned`, `TestPurgeDeletesTheTemporaryFileOfARunningRepair`, `TestRepairThatAPurgeOvertakesLeavesNoBytes`.

**Script.** It passes, with and without `--control`.

**Cost.** Up to two more ledger lookups for each stored object, once the archive has had an admin change. Not measured.
