# Names that exFAT refuses stopped `get -r` and filled the disk

**Found by** the clients tester, a model: `clients/invalid-names-stop-get-on-exfat`.

**Symptom.** 60 names with a colon stopped the download before 50 valid files. Each was downloaded up to 9 times, and 240 MiB left 1.2 GB of partial files.

**Cause.** Only `filepath.Localize` and `ENAMETOOLONG` made a name invalid. exfat-fuse refuses the last rename with `ENOENT`, which was taken for the loss of the partial file.

**Fix.** The partial file counts as lost only if it is gone. Otherwise `ENOENT`, `EINVAL`, `EILSEQ`, `ENAMETOOLONG` and Windows' `ERROR_INVALID_NAME` mean an invalid name, also for a directory, and the partial file is removed.
A private partial file, which no run resumes, is removed after any failed rename.

**Cost.** Each run still downloads such a file once. A probe before each download was rejected, since every valid file would pay for it. Windows is untested.

**Test.** `TestRefusedNameIsInvalidAndLeavesNoPartialFile`.
