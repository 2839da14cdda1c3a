# Python: a cache with `compression` kept a partial download

**Found by** a model, in fsspec's source, while it fixed [the other file caches](python-cache-keeps-truncated-download.md).

**Cause.** Such a cache calls `_open`, creates its file under the final name, and copies into it. After a failed read or a kill it takes that file for the whole.

**Fix.** A wrapper of the cache's `_open` decompresses into a temporary name, and renames the complete file.
The first fix only gave the cache a complete temporary download, so a process that died during decompression still left a partial file.

**Tests.** `test_cache_with_compression_keeps_no_partial_download` was seen to fail without a fix, and `test_decompressed_file_has_its_name_only_when_complete` with the first one.
After SIGKILL during the decompression of 400 MB, a new process read every byte through both caches.

**Cost.** One `fsync` for each file. A killed process leaves a `.mirrormesh-*.part` file in the cache's directory. Not measured.
