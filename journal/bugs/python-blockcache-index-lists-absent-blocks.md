# Python: `blockcache::` read zeros after an eviction or a concurrent open

**Found by** the publish tester, a model. After `pop_from_cache` or the deletion of a sparse file, reads returned zeros. So did threads that each opened one uncached file.

**Cause.** fsspec lists a file's blocks in a separate index, and each save merges the stored list back, even that of a file which it has just removed.
It also creates a sparse file with a test and a truncating open, which erases the blocks of a concurrent reader.

**Fix.** The wrapper of `_open` uses a file of its own: the blocks, then a CRC-32 of each present one. Its name depends on the version, and it is never shortened.
fsspec's index names that file, for expiry and eviction, and lists no block.

| Rejected | Why |
|---|---|
| A lock around `_open` | It does not cover an eviction |
| Remove the index entry when its file is absent | Any other instance merges its old list back |

**Tests.** `test_block_cache_downloads_an_evicted_file_again` and `test_concurrent_open_keeps_the_blocks_of_another_reader` were seen to fail without the fix.
The tester's threads made 14,712 right reads and no wrong one. `test_complete_block_cache_needs_no_server` covers offline reads.

**Cost.** 4 bytes for each block, and one checksum for each block that an open file reads. `filecache::` cannot use a file that `blockcache::` has completed. Speed was not measured.
