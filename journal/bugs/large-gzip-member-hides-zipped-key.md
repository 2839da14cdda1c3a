# A large gzip member hid a zipped key from `publish`

**Found by** the second publish reviewer, a model, with a tar file of `keys.zip` after a gzip member that expands to 260 MiB.

**Cause.** A regression of the [search of nested containers](key-in-nested-container.md): the gzip member exhausted the limit of 256 MiB before the zip file's members were opened.

**Fix.** The members of an outermost zip file have limits of their own.

**Test.** `TestExhaustedGzipLimitHidesNoZippedKey`, seen to fail without the fix.

**Cost.** A file with both kinds of data can expand to twice as many bytes. Not measured.
