# `publish` missed a key in a bzip2 or Zstandard file

**Found by** models, as a limit of the [search for keys](key-in-nested-container.md).

**Cause.** The search opened only gzip and zip, so a `.tar.bz2` or `.tar.zst` of a key directory was published.

**Fix.** A file that starts with either format is also searched through its decoder, last and with its own limits. Opening them at any offset was rejected: they would use up the limits that now find a later gzip member.

**Open.** xz has no decoder among the dependencies. No search is complete: a gzip file can contain itself, and encrypted data cannot be opened.
Refusing every file that reaches a limit would refuse ordinary large data: `TestKnownIssueKeyBeyondTheSearchDepthIsMissed`.

**Test.** `TestKeyInABzip2OrZstandardFileIsFound` failed without the fix.

**Cost.** One search of 64 MiB of source code took 4.7 s in bzip2, 0.16 s in Zstandard and 0.36 s in gzip, on a loaded machine. It stops at 256 MiB of each file, and at [16 MiB of bzip2](bzip2-search-stalls-get-and-publish.md).
