# Python read another directory's file for a retired path

**Found by** the last reviewer, a model. After `run[1]/a.csv`, the last file of its directory, was retired, `fs.cat`, `fs.get` and DuckDB returned the bytes of `run1/a.csv`.

**Cause.** The [earlier fix](python-glob-misreads-special-names.md) looked up only the prefixes whose last segment has a pattern character. A directory without live files has no entry, so the path was expanded.

**Fix.** If the parent directory is absent, the whole path is looked up too, which raises `RetiredError`.

**Rejected.** Always looking up the whole path: `cat` would make one more sequential lookup for each chunk of a store in `run[1]`. The parent's entry is cached.

`run[1]` and `run[1]/*.csv` still read `run1` once that directory had no live file. A segment without `*` is now literal if any epoch up to the selected one had that name, which costs one scan
(`test_former_name_is_not_a_pattern`, seen to fail). With `*` it stays a pattern, or one deleted stray file would silently empty every later `glob("*.csv")`.

**Test.** `test_last_retired_file_of_a_directory_is_not_a_pattern`.

**Cost.** Up to two more lookups for a path that has pattern characters only in its directories. Not timed.
