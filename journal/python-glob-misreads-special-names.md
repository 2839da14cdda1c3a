# Python: `glob` read another directory, listed an absent file and failed on a retired name

**Found by** the second publish reviewer, a model. The last two were regressions of an [earlier fix](python-url-list-reads-other-file.md).

| Pattern | Cause | Fix |
|---|---|---|
| `raw[2]/*.csv` matched `raw2/a.csv` | Only `expand_path` escaped an existing directory | `glob` escapes it for both |
| `raw[2]/absent.csv` was listed | Only the directory was looked up | The whole name is looked up |
| `*.csv` raised `RetiredError` | A file of that name was retired | None: the manual promises that error from `glob`. Expanding such a name narrowed the promise, and was undone |

**Rejected.** Expanding every retired name: Dask would read `run1.csv` for a retired `run[1].csv`.

**Tests.** `test_glob_does_not_expand_an_existing_directory` and `test_retired_name_is_not_a_pattern`.

**Cost.** After a stray `*.csv` is retired, that pattern needs another spelling in its directory, such as `?*.csv`.
