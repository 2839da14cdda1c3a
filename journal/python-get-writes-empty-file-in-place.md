# Python: a killed `get` leaves a prefix in a file that was empty

**Found by** the clients tester, a model, as a lead.

**Open.** An existing empty file is written directly. It is emptied after an exception, but not after SIGKILL.

| Option | Why not |
|---|---|
| Rename a complete download over it | Such a file is usually a caller's temporary one, and [its open descriptors would stay empty](python-get-misses-open-file.md). Those of other processes cannot be detected |
| Copy a complete download into it | A kill during the copy still leaves a prefix, and it [needs twice the space](python-get-needs-double-space.md) |

**Test.** `test_get_into_an_empty_file_never_leaves_a_prefix` is expected to fail.
