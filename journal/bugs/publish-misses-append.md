# `publish` saved a truncated file when the source grew

**Found** by the command-line tester, a model. 8 MiB were appended to a 64 MiB file during its upload. The command exited 0, and
the archive had the first 64 MiB.

**Cause.** The upload read exactly the listed size, and the source was checked again only after a holder had rejected bytes.

**Fix.** The upload reads one byte past the size. The library opens each source again before its batch is certified, and every
source before it reports success, and compares the size of one that can seek. The command's `Open` fails if the size or the
modification time differs from the listing, which also covers a rewrite of bytes that were already sent.

Rejected: hashing again, which reads every byte once more; and comparing inode numbers, which some network and FUSE file systems
do not keep stable.

**Test.** `TestPublishFailsIfTheSourceGrowsAfterItWasHashed` and `TestSourceThatIsRewrittenAfterTheListingCannotBeOpened`, both
seen to fail without the fix. The endless source of the pace tests is limited to its stated size, since a longer one is an error.
`cli/publish-misses-append` passes, unchanged, with and without `--control` (one run each).

**Cost.** Up to two more opens of each file. A `touch` during the command makes it exit 1. A rewrite that keeps the size and the
time, of bytes that were already read, is not noticed; the archive then has the consistent earlier content.
