# `get -r --delete` deleted a compressed backup of the archive's keys

**Found by** the second clients tester, a model.

**Cause.** The guards of outputs read only 64 KiB, and decompressed nothing.

**Fix.** They use [the search of `publish`](key-in-nested-container.md), with its limits.

**Test.** `TestReadPrivateKeysSearchesTheWholeFile`.

**Cost.** Each file that is replaced or deleted is read whole. Not measured.
