# Python: a full cache volume omitted saved files from a batch

**Found by** the second clients tester, a model.

**Cause.** `cat` with `on_error="omit"` dropped every exception but `ArchiveError`.

**Fix.** It omits only an absent file or a directory of the archive, and otherwise raises `ArchiveError`.

**Test.** `test_failed_cache_storage_omits_no_file`.

**Cost.** None.
