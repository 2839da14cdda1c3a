# Python: an eviction omitted a saved file from a batch

**Found by** the second clients tester, a model.

**Cause.** `os.makedirs` raises `FileExistsError` if the directory disappears between its two calls, and `cat` [dropped that error](python-cache-error-omits-saved-file.md).

**Fix.** It counts as an eviction, also among the results of `cat`, so the call is repeated.

**Test.** `test_failed_cache_storage_omits_no_file`.

**Cost.** None.
