# Python: a full volume ended the process in `blockcache::`

**Found by** the clients tester, a model: `clients4/python-blockcache-full-disk-kills-process`. The interpreter ended with SIGBUS.

**Cause.** Blocks were assigned to a mapping of a sparse file, where the kernel reports ENOSPC as a signal. `cache_type="mmap"` did the same.

**Fix.** Both use `pread` and `pwrite`, so the read raises `OSError`. Windows and read-only caches keep the mapping, through which they allocate no blocks.

**Test.** `test_full_volume_raises_in_a_sparse_file_cache` injects the error, and failed without the fix. The script uses a real volume.

**Cost.** A system call for each cached read. It was not measured.

**Script.** It passes, and so does its control.
