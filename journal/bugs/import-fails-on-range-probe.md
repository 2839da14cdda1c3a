# The answer to a probe failed an import

**Found by** a model tester. A URL that curl downloads failed for `bytes 0-0/*`, `bytes 0--1/0`, or status 400 to a range.

**Cause.** Only status 416 led to a request without the range.

**Fix.** Every unusable range does, and every refusal that is not about the file, the credentials or the load.

**Test.** `TestURLThatAPlainRequestDownloadsIsImported`.

**Cost.** One more request for such a URL.
