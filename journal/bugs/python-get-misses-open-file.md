# Python: `get` into an open file left it empty

**Found by** the tester of the client fixes, a model: `clients-review/python-get-misses-open-file`. It was a regression of the [atomic download](python-cache-keeps-truncated-download.md).

**Cause.** A new file was renamed over the target, so open descriptors and hard links kept the old one.

**Fix.** An existing file was overwritten in place after the download. That caused two new bugs, and [the present rule](python-shared-cache-reads-short.md) does so only for a file that is open or linked.

**Test.** `test_get_writes_into_an_open_file` failed before the fix.

**Cost.** Overwriting such a file copies it once more.

**Script.** It passes, and so does its control.
