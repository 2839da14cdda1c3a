# The key search chose one decoder from a file's first bytes

**Found by** the publish tester, a model. `publish` saved the publisher's key in a zip file after a `#!` line, as UTF-16 in a tar file, and appended to a UTF-16 or gzip file.

**Cause.** A magic number or a byte order mark selected the decoder for the whole file. The gzip reader also consumed ten bytes after its last stream.

**Fix.** Each window is searched as ASCII and, if it has `BEGIN` in UTF-16, as that too. A zip file is identified by its end. The bytes after the last gzip stream are searched whole.

**Test.** Five new cases of `TestPrivateKeyIsFoundAnywhereInAFile` were seen to fail without the fix. The tester's script passes.

**Cost.** A second substring search, and a read of each file's last 65 KiB. It was measured only together with [the final read](memory-mapped-rewrite-is-missed.md).
