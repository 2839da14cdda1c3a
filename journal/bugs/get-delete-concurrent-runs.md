# Concurrent runs of `get -r --delete` failed

**Found by** a tester of public reports about other tools, a model: `known/get-delete-concurrent-runs`.

**Cause.** A run that has finished deletes the partial files that its plan listed. A download survived one such loss, and failed at the second without checking that the file was complete.

**Fix.** After each loss it checks the final file, and otherwise repeats, up to 8 times. Sparing all partial files was rejected, since those of old versions would stay for good.

**Test.** `TestDownloadSurvivesRepeatedDeletionsOfItsPartialFile` failed before the fix.

**Script.** It passes, and so does its control.
