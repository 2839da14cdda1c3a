# Concurrent first opens made `blockcache::` mix two versions

**Found by** the Python tester, a model. Two processes at different epochs shared a directory, and a later read mixed both versions in 23 of 30 trials.

**Cause.** fsspec's second save of the index kept the first entry's `fn` and overwrote its `uid`.

**Fix.** `_check_version` compares `fn`, which identifies the version, and runs again under the index's lock. The script then mixed 0 of 30.

**Test.** `test_block_cache_ignores_an_overwritten_uid`.

**Cost.** One more load of the index for each first open.
