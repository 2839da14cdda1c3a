# Python: a read continued after the caller's `TimeoutError`

**Found by** the clients tester, a model: `clients4/python-swallows-callers-timeout`. With a SIGALRM after 1 s, the call returned after 8 s.

**Cause.** Every `OSError` counted as a dead bridge, and the request was repeated.

**Fix.** A `TimeoutError` without an `errno` ends the request at once, and keeps the bridge. It becomes the cause of an `UnavailableError`, since fsspec and Zarr would take an `OSError` for a missing file.

**Test.** `test_callers_timeout_ends_the_request_and_keeps_the_bridge` failed without the fix.

**Cost.** None.

**Script.** It passes, and so does its control.
