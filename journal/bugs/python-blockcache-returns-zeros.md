# Python: `blockcache::` returned zeros

**Found by** the clients tester, a model: `clients/python-blockcache-returns-zeros` and `clients/python-blockcache-threads-read-zeros`.
A read after a failed one, or beside another thread's, returned zeros and no error. So did `cache_type="mmap"`.

**Cause.** fsspec's `MMapCache` records a block before it downloads it. Reading it showed a third case: if the size is a multiple of the block size,
it also records a block past the end, so a file with one missing block counts as complete.

**Fix.** `ArchiveFile` replaces an `MMapCache` that is assigned to it with `SparseFileCache`, which shares its file and records only written blocks.
Restoring the set after an exception would not have covered threads. A cache that already has such holes is not repaired.

**Tests.** `test_block_cache_keeps_no_failed_block` and `test_block_cache_with_a_missing_block_is_not_complete` were seen to fail without the fix.
Both scripts and their controls pass (one run each).

**Cost.** A read downloads cached blocks again if they lie between missing ones. Not measured.
