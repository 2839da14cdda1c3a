# Python: every pattern failed without a quorum

**Found by** the second publish reviewer, a model. With three of four servers killed, `glob`, Dask and DuckDB raised `UnavailableError` for readable files.

**Cause.** An [earlier fix](python-url-list-reads-other-file.md) called `exists` on the pattern, which raises for a missing path in an unconfirmed epoch. `cat` did the same.

**Fix.** The selected epoch alone decides whether a name is literal. A pattern without a match still raises, because a newer epoch may have that name.

**Test.** `test_pattern_expands_in_an_unconfirmed_epoch`.

**Cost.** One more lookup for a pattern without a match. A name that only a newer epoch has is a pattern in the selected one.
