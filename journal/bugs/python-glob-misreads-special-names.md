# Python: `glob` read another directory, listed an absent file and failed on a retired name

**Found by** the second publish reviewer, a model. The last two were regressions of an [earlier fix](python-url-list-reads-other-file.md).

| Pattern | Cause | Fix |
|---|---|---|
| `raw[2]/*.csv` matched `raw2/a.csv` | Only `expand_path` escaped an existing directory | `glob` escapes it for both |
| `raw[2]/absent.csv` was listed | Only the directory was looked up | The whole name is looked up |
| `*.csv` raised `RetiredError` | A file of that name was retired | `glob` expands a retired name that has `*`, and raises if nothing matches |

The last fix was [undone and restored](python-glob-fails-after-retired-stray-name.md).

**Rejected.** Expanding every retired name: Dask would read `run1.csv` for a retired `run[1].csv`.

**Tests.** `test_glob_does_not_expand_an_existing_directory` and `test_glob_expands_a_retired_name_only_if_it_has_an_asterisk`.

**Cost.** As in 420af68, a library that passes a retired name with `*` to `glob` gets its matches.
