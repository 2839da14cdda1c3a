# Python: `get` and the file caches failed with fsspec 2024.12.0

**Found by** the clients fixer, a model, which ran `clients/python-cached-url-keeps-first-epoch` with the oldest fsspec that the wheel accepts.

**Cause.** The [atomic download](python-cache-keeps-truncated-download.md) passed a file object to fsspec's `get_file`, which in that version raises `AttributeError`.

**Fix.** `get_file` copies the bytes itself, at no cost. A higher minimum version was rejected, since it would exclude existing installations.

**Test.** `test_get_passes_no_file_object_as_a_path` failed before the fix. It emulates the old behavior, because the test environment has only the newest fsspec.
