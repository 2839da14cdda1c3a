# A restart discards a partial upload on a small volume

Found by the storage tester, a model: `storage-review/restart-discards-part-on-small-volume`. On a volume of 320 MB, a restart discarded 150 MB of a 200 MB upload.
The repeated `publish` sent the whole file and succeeded. Earlier releases discard every part at a restart.

**Cause.** A start copies the part to a new write, and reserves the whole object while the part still occupies the volume.

**Open.** No fix was built. Appending in place would avoid the copy, but after a reload a write of the previous store may still have that file open,
and could change bytes that were already hashed. The measurement of free space would also have to stop counting a part both as used and as reserved.
`TestKnownIssueRestartDiscardsAPartOnASmallVolume` shows it.
