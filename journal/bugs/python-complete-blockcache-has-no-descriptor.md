# A complete `blockcache::` file had no descriptor

**Found by** the Python tester, a model. `numpy.fromfile` failed, and iteration over 500,000 lines took 2.1 s, against 0.12 s with 420af68.

**Cause.** `_open_sparse_file` returned an `ArchiveFile` where fsspec returns a local file.

**Fix.** It returns a `CompleteFile`, a buffered reader; the iteration took 0.16 s. The block file's own descriptor would expose the checksums at its end, so `fileno` makes a temporary copy.

**Test.** `test_complete_block_cache_has_a_descriptor`.

**Cost.** One copy for each open file whose `fileno` is called.
