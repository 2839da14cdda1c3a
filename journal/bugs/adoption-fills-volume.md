# Adoption filled the data volume

Found by the fourth operations tester, a model. The trees of 10 GiB of adopted files took a volume of 32 MiB, at a quota of 8 MB, and the archive lost its quorum.

**Cause.** A walk wrote links and trees without a reservation.

**Fix.** Each new tree and link must fit on the volume beyond its reserve. The [quota does not apply](small-quota-withdraws-adopted-files.md). The walk skips the files that do not fit, still withdraws changed ones, and ends with an error that `doctor` shows. The next walk tries again.

**Tests**, seen to fail without the fix: `TestAdoptionLeavesTheReserveOfBytesAndInodes` and `TestAdoptedTreesKeepTheReserveAndContinueOnALargerVolume`. The script passes with and without `--control`.

**Cost.** The volume is measured for each new link. A volume that is too small for the trees now leaves large files unadopted.
