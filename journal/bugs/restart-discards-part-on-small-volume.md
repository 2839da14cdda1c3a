# A restart discarded a partial upload on a small volume

Found by the storage tester, a model: `storage-review/restart-discards-part-on-small-volume`. On a volume of 320 MB, a restart discarded 150 MB of a 200 MB upload.
The repeated `publish` sent the whole file and succeeded. Earlier releases discard every part at a restart.

**Cause.** A start copied the part to a new write, and reserved the whole object while the part still occupied the volume.
The measurement of free space also counted a part both as used and as reserved.

**Fix.** A start renames the part, and writes its bytes over themselves while it hashes them. The measurement counts a part once.
After a reload, a write of the previous store may still have that file open and could change hashed bytes, so the new store revokes that writer first.

**Rejected.** Only appending: a sync need not report that the earlier process failed to write those bytes.

**A second bug.** Each store numbered its own temporary files. A write that the previous store began after a reload could get the name of a checked file of the new store,
which then committed other bytes. The fixer, a model, found it from the code and showed it with two stores. It was not tried on real processes. The numbers are now unique in the process.

**Tests**, each seen to fail without its rule: `TestRestartKeepsAPartOnASmallVolume`, `TestRestartDeletesAPartThatExceedsItsObjectOrVolume`,
`TestWriteOfThePreviousStoreCannotChangeARestoredPart` and `TestLateWriteOfThePreviousStoreUsesAnotherTemporaryFile`.

**Script.** It passes, with and without `--control`.

**Cost.** Each measurement of free space reads the size of every part twice.
