# Concurrent readers lost entries of the index of `blockcache::`

**Found by** the Python tester, a model. After four processes read 40 files, 4 and 9 of them were unreadable during an outage.

**Cause.** The index was loaded and saved without a lock.

**Fix.** `_create_block_entry` holds `flock` on the directory meanwhile. The script then lost 0 of 40. Windows, and file systems that cannot lock a directory, have no lock; nor do fsspec's own eviction methods. A lost entry needs a server at the next open.

**Test.** `test_concurrent_opens_keep_every_index_entry`.

**Cost.** A process that is suspended while it saves the index delays the others' first opens.
