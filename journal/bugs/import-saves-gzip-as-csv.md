# An import saved gzip bytes under a `.csv` name

**Found by** a model tester. Mirrors served the compressed bytes as `text/csv`.

**Cause.** `Content-Encoding` was never read, and the archive does not record it.

**Fix.** A compressed response is refused unless the name has the extension of its format, for URLs and buckets.

**Test.** `TestResponseOfAnotherTypeThanItsNameIsRefused` and `TestBucketImportSavesWhatTheStoreServes`.

**Cost.** Such a source needs another name or `--allow-type-mismatch`.
