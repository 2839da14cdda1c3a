# Python: Dask and DuckDB read `run1.csv` for `run[1].csv`

**Found by** the second clients tester, a model.

**Cause.** They pass names to `fs.glob`, which always expanded them.

**Fix.** `glob` returns an existing name as it is.

**Test.** A new assertion in the test of names with brackets, in `test_versions.py`.

**Cost.** One lookup for each pattern. A pattern that equals an existing name matches only that name.
