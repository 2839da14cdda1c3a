# Python: a file cache kept a truncated download

**Found by** the connectors tester, a model: `connectors/python-cache-keeps-truncated-download`. After an outage, `simplecache::` and
`filecache::` returned 131,071 of 1,500,000 rows with no error.

**Cause.** fsspec's `get_file` writes to the final name, and both caches take any existing file for a complete one.

**Fix.** `get_file` writes a temporary file beside the destination, syncs it and renames it. A [file that is open](python-shared-cache-reads-short.md) is written in place
once the download is complete, and a pipe or a device directly.

**Tests.** `test_file_cache_keeps_no_partial_download` and `test_failed_get_keeps_the_destination` failed before the fix. The script and its control pass.

**Left.** A cache that is given `compression` opens the file and writes its own copy, without `get_file`. It has [its own fix](python-decompressing-cache-keeps-partial-file.md).

**Cost.** One `fsync` for each downloaded file, not measured.
