# Python: a cache with `compression` kept a partial download

**Found by** a model, in fsspec's source, while it fixed [the other file caches](python-cache-keeps-truncated-download.md).

**Cause.** Such a cache calls `_open`, creates its file under the final name, and copies into it. After a failed read it takes that file for the whole.

**Fix.** For that caller, `_open` returns a complete temporary copy, so a download fails before the cache's file exists.
It identifies the caller by its stack frame, since no argument does. Rejected: a copy for every direct caller of `_open`, which would make any wrapper download whole files.
A process that dies while fsspec decompresses still leaves a partial file. No code of this package runs then.

**Test.** `test_cache_with_compression_keeps_no_partial_download`, seen to fail without the fix for both caches. It also fails if fsspec changes that call.

**Cost.** Temporary space for the compressed file, and one more local copy. Not measured.
