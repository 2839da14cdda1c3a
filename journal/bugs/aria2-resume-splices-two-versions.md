# A repeated `aria2c` joined two versions of a file

**Found by** the clients tester, a model: `clients4/aria2-resume-splices-two-versions`. After Ctrl-C and a replacement of equal size, the manual's command exited 0 with 5 of 16 pieces of the old version.

**Cause.** aria2 trusts the pieces in its control file. With piece hashes, it skips the check of the whole file.

**Fix.** The commands of the manual and the dashboard have `--check-integrity`. A server cannot tell such a run from one that reads the other pieces from other holders.

**Test.** `TestManualCommandsNeverJoinTwoVersions` failed with the earlier command.

**Cost.** A resumed run hashes the existing file. An existing file of that name is overwritten, so the command has [its own directory](aria2-overwrites-file-named-by-mirror.md).

**Script.** It passes, and so does its control. Both now need that directory in their output path.
