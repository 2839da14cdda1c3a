# Python: `glob` failed again after a file named like its pattern was retired

**Found by** the third publish tester, a model. `*.csv` raised `RetiredError` if a file of that name was retired. The released 420af68 returns the matches, so the error broke working programs.

**Cause.** [The fix](python-glob-misreads-special-names.md) was undone in 1ba07d9, in the belief that it narrowed a promise.

**Fix.** It is restored, with its test, `test_glob_expands_a_retired_name_only_if_it_has_an_asterisk`.
