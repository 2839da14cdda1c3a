# `publish --checksums` did not match names across Unicode normalization

**Found** by the command-line tester, a model. A list named `café.csv` in NFC, the source had it in NFD, and the command exited 6.

**Cause.** Only bags compared normalized names.

**Fix.** Lists and bags share `nameIndex`. For a list it is built when the first listed name is absent, so a list of exact names
does not walk the source. The file is published under its name on disk, as in a bag.

**Test.** `TestChecksumListMatchesNamesInAnotherUnicodeNormalization`, seen to fail without the fix.
`cli/checksums-ignore-normalization` passes, unchanged, with and without `--control` (one run each).

**Cost.** One walk of the source in that case. The walk does not follow links to directories.
