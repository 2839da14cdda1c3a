# File caches returned truncated files beside an eviction

**Found by** the Python tester, a model. 9 of about 4,300 reads were truncated, with no error.

**Cause.** `open_output` took a file that was deleted between two `stat` calls for a pipe, and wrote under the final name.

**Fix.** One `stat` call decides, and a write in place never creates its file. The script then had no wrong read, but 642 of 4,017 raised fsspec's `TypeError` for a file that was deleted after its download. That error now counts as an eviction too, and the open is repeated; 134 of 3,879 reads then raised `ArchiveError`.

**Test.** `test_evicted_output_never_holds_a_prefix`.

**Cost.** None.
