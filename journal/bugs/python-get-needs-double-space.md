# Python: `get` onto an existing file needed twice the space

**Found by** the tester of the second fixes, a model: `second-review/python-get-needs-double-space`. Without that space it deleted both the earlier file and the download.
It was a regression of [writing in place](python-get-misses-open-file.md).

**Fix.** [Most files](python-shared-cache-reads-short.md) are renamed or written directly. If a copy in place fails, the complete download is renamed over the target.

**Test.** `test_failed_overwrite_of_an_open_file_keeps_the_download` failed before the fix.

**Script.** It passes, and so does its control.
