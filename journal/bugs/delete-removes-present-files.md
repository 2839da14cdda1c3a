# `publish --checksums --delete` deleted paths that the source has

**Found** by the command-line tester, a model. `LICENSE` and `SHA256SUMS` were in the source but not in the list, and were deleted
from the archive.

**Cause.** Only skipped names and matches of `--exclude` were kept. Version-control data from an earlier `--include-vcs` was
deleted in the same way.

**Fix.** A path that the source has as a file, but leaves out for either reason, is not extra. One that cannot be examined is kept
too. Rejected: refusing the two flags together, which breaks a use that the manual allows.

**Test.** `TestDeleteKeepsFilesThatTheSourceHasButLeavesOut`, seen to fail for both kinds. `cli/delete-removes-present-files`
passes, unchanged, with and without `--control` (one run each).

**Cost.** One `stat` for each such path. To delete published version-control data, remove it from the source or retire it.
