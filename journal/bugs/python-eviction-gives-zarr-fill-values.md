# Zarr read fill values while another process cleared the cache

**Found by** the Python tester, a model. 47 of 110 reads through `blockcache::` had wrong values and no error.

**Cause.** A local `FileNotFoundError` reached Zarr, which takes it for an absent chunk.

**Fix.** In all three caches, such an error for a path in `cache_storage` repeats the call, and after three attempts becomes an `ArchiveError`. The script then had 72 right reads of 72, and in another run 96 of 97, with one `FileExistsError`.

**Test.** `test_evicted_file_is_not_reported_as_absent`.

**Cost.** None without an eviction.
