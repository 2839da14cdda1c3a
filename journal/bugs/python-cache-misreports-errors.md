# Python: caches misnamed downloads and misreported errors

**Found by** the second clients tester and the second publish reviewer, both models.

**Cause.** A cache runs fsspec's own `get` and `cat_ranges`. The first made a directory of the output for `run[1].csv`. The second returned `RetiredError` as a result or, in `simplecache::`,
raised for a whole batch with one absent path. The guard of `cat` turned a `ValueError` into `ArchiveError`.

**Fix.** `get` calls the archive's method. `cat` and `cat_ranges` share one rule for errors.

**Test,** seen to fail: `test_get_through_a_cache_keeps_a_literal_name` and `test_on_error_of_a_cache_applies_only_to_absent_files`.

**Cost.** `simplecache::` reads a batch with an absent path one range at a time.
