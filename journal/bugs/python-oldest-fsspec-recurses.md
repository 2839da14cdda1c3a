# Python: constant eviction raised `RecursionError` with fsspec 2024.12.0

**Found by** the publish fixer, a model, which ran the cache tests with the oldest fsspec that the wheel accepts. Only `test_evicted_file_is_not_reported_as_absent` failed.

**Cause.** In that version a file cache's `_open` calls itself after each download, so it downloaded the file until the stack was full.

**Fix.** The guard counts the nested calls, and raises `ArchiveError` after four downloads. The cache tests pass with that fsspec on Python 3.10 and 3.12.

**Test.** `test_recursive_open_ends_beside_constant_eviction` emulates the recursion, and was seen to fail without the fix.

**Cost.** None.
