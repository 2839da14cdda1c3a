# With one full server, `publish` said "unchanged" for a file that was known to be lost

**Found** by the storage tester, a model. `status` reported a file without a holder, and the repeated `publish` had
`restored_count: 0`.

**Cause.** A full server's claim of the shard, through an earlier epoch, counted as a claim of the file.

**Fix.** Claims are not used at all; see [publish-unchanged-for-lost-file.md](publish-unchanged-for-lost-file.md). Comparing the
epochs would have left the loss that nobody has noticed.

**Test.** `TestUnchangedFileIsUploadedUnlessTwoOperatorsHaveIt`, in which every server claims the file, was seen to fail without
the fix. `storage/lost-file-reported-unchanged` passes, unchanged, with and without `--control` (one run each).

**Cost.** That of the other entry.
