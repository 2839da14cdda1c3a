# A link published an excluded file, with git-annex or `--checksums`

**Found by** the Python tester, a model. With `latest -> v1` and `--exclude /v1/subjects.csv`, `latest/subjects.csv` was saved.

**Cause.** Only the last target of a chain of links was checked, and an annex object is exempt. Checksum lists and bags had no check.

**Fix.** `checkLinkTarget` checks each target of the chain, for every kind of source.

**Test.** `TestLinkToAnExcludedAnnexedFileIsRefused`, `TestChecksumListRefusesALinkToAnExcludedFile`.

**Cost.** One path resolution for each file of a checksum list or a bag.
