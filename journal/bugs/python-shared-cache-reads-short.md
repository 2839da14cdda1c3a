# Python: workers that shared a cache read truncated files

**Found by** the tester of the second fixes, a model: `second-review/python-shared-cache-reads-short`. 28 of 1,200 reads were short, and 635 with the release.
[Writing in place](python-get-misses-open-file.md) had reopened it.

**Cause.** A worker that lost the race for a cache file overwrote it in place, which truncated it under the other readers.

**Fix.** An existing file is replaced by a rename, unless this process has it open or it has other hard links. Such a file is left alone if it already has the bytes, and is otherwise
overwritten in place. An empty file is written directly, and emptied again after a failure.

**Test.** `test_get_never_truncates_a_file_that_others_may_read` failed before the fix.

**Left.** Another process that has a non-empty file open keeps seeing its earlier content.

**Script.** It passes, and so does its control.
