# No `Last-Modified` for modification time 0

**Found by** the connectors tester, a model: `connectors/s3-no-last-modified-for-time-zero`. DuckDB could not read such a file over S3.

**Cause.** The time 0 also stood for "no date".

**Fix.** Only a hash URL has no date.

**Test.** `TestModificationTimeZeroIsADate` failed before the fix.

**Script.** It passes, and so does its control.
