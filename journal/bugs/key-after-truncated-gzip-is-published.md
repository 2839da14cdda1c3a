# `publish` saved a plain key that follows a truncated gzip stream

**Found by** the Python tester, a model. `get` returned the publisher's key. 420af68 refuses the file.

**Cause.** The decoder consumed the key as compressed data.

**Fix.** If a file's gzip stream does not reach a valid checksum, the scanner also searches the raw file. A [later design](key-in-nested-container.md) does that at every depth, without the second read.

**Test.** `TestKeyAfterATruncatedGzipStreamIsFound`.

**Cost.** One more read of a gzip file that is malformed or expands to over 256 MiB.
