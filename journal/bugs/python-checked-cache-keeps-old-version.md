# Python: after a failed update, `filecache::` with `check_files` returned the old version

**Found by** the clients fixer, a model, in fsspec's source.

**Cause.** fsspec records the new version's key before the download. After a failure the old file remained, and passed the check.

**Fix.** The old version's file is removed before the key is recorded. It costs no request.

**Test.** `test_failed_update_of_a_checked_cache_keeps_no_old_version` failed before the fix.
