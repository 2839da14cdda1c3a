# Python: `get` into an open file left it empty

**Found by** the tester of the client fixes, a model: `clients-review/python-get-misses-open-file`. It was a regression of the [atomic download](python-cache-keeps-truncated-download.md).

**Cause.** A new file was renamed over the target, so open descriptors and hard links kept the old one.

**Fix.** Only a new name is created by a rename. An existing file is overwritten in place after the download is complete, and removed if that copy fails.

**Test.** `test_get_writes_into_an_open_file` failed before the fix.

**Cost.** Overwriting copies the file once more.

**Script.** It passes, and so does its control.
