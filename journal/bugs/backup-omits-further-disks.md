# The manual's backup lacked every file on a further disk

**Found by** a model tester: after `disk add`, the documented `tar` had 1 of 100 files.

**Cause.** The command predated further disks. Naming them is not enough: a file that moves from a disk that `tar` has yet to read to one that it has read is in neither copy.

**Fix.** The command copies each directory of `disk list` under an exclusive `flock` of the data directory, and the mover commits only under a shared one.
Copying twice would cover one change of the disks only, and double the archive's size. A backup command would be a feature.
The first version of the command cut the text of `disk list` at tabs, which that output lacks. It exited 0 with no disk, and the test that follows the manual caught it.

**Tests.** `TestTheDocumentedBackupRestoresFilesThatAreMovingBetweenDisks`, `TestNoFileMovesDuringABackup`. The tester's script passes.

**Cost.** Moves and drains of disks pause during a backup.
