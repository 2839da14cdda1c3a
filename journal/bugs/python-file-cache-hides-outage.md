# Python: through fsspec's caches, an outage made a saved file absent

**Found by** the clients tester, a model: `clients/python-file-cache-hides-outage`.

**Symptom.** With all servers down, `exists` and `isfile` returned `False`, and `cat(on_error="omit")` returned `{}`.

**Cause.** A caching file system runs fsspec's own versions of these methods, which catch every exception.

| Option | Result |
|---|---|
| An exception that is no `Exception` | `exists` and `isfile` have a bare `except` |
| Register subclasses as `simplecache` and the others | It changes the class for every other file system, and misses direct imports |
| Wrap the methods in fsspec's classes | Chosen. A wrapper calls the original unless the cache is above an archive |

**Fix.** `_cache_guards.py` installs the wrappers when the file system is imported. The cost is a dependency on fsspec's internals.

**Tests.** `test_no_cache_reports_absence`, and `test_caches_report_a_proven_absence` for the unchanged answers.
