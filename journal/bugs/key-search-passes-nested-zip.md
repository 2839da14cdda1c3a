# The search for keys passed an unopened nested zip file as clean

**Found by** a model tester: a key in a bzip2 or stored xz member of a zip file inside a zip file, and one after a truncated bzip2 stream, gave no warning.

**Cause.** Only the directory of the outermost zip file was examined for other methods, and an error of the bzip2 decoder counted as the end.

**Fix.** Each local header is examined too, and a bzip2 stream must reach its end.

**Test.** Cases of `TestUnopenedDataMakesTheCoveragePartial`.

**Cost.** None. A `.deb` file and the old `.lzma` format still get no warning.
