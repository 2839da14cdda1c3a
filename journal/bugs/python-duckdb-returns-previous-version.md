# Python: DuckDB returned the previous version

**Found by** the connectors tester, a model: `connectors/python-duckdb-returns-previous-version`.

**Cause.** DuckDB validates its cache with `fs.modified`, which returned the published time. A replacement may keep that time.

**Fix.** `modified` returns the date that HTTP and S3 use, which increases with each version. The rule is `manifest.ComputeVersionDate`, shared with the gateway.
`info()["mtime"]` remains the published time.

**Test.** `test_each_version_has_a_later_modification_time` failed before the fix. The script and its control pass.

**Cost.** One request to the bridge for each call of `modified`, which scans the path's versions. Not measured.
