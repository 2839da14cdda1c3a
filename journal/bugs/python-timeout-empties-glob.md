# Python: a caller's timeout made `glob` and `walk` return no files

Found by the second clients reviewer, a model. A SIGALRM handler raised `TimeoutError` during a listing of 3,000 files, and 7 of 19 calls returned nothing.

**Cause.** Only a timeout in a socket call was [converted](python-swallows-callers-timeout.md). fsspec's `walk` omits a directory after any `OSError` of `ls`.

**Fix.** `ls` converts it too.

**Test**, seen to fail without the fix: `test_callers_timeout_in_a_listing_ends_glob_and_walk`. The script passes with and without `--control`.

**Cost.** None. A signal in the few instructions between fsspec's `try` and that of `ls` is still lost.
