# Python took a name with brackets for a pattern

**Found by** the clients tester, a model: `clients/python-cat-treats-names-as-patterns`. `fs.cat(fs.find(...))` omitted files with no error, and `fs.get("run[1].csv")` saved `run1.csv`.

**Cause.** fsspec expands every name with `[`, `*` or `?`.

**Fix.** `expand_path` takes a name literally if the epoch has it, and `get` names its copy accordingly. A recursive `cat` skips directories, for which it had raised `FileNotFoundError`.

**Test.** `test_existing_name_is_not_a_pattern` failed before the fix.

**Cost.** One lookup for each name that looks like a pattern.

**Script.** It passes, and so does its control.
