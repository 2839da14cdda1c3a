# Python: `readuntil` of a complete `blockcache::` file read at the wrong offset

**Found by** the second clients tester, a model.

**Cause.** It was forwarded to the source, whose offset is at the end of the reader's buffer.

**Fix.** `readuntil` and `loc` use the reader's offset.

**Test.** `test_complete_block_cache_has_one_offset`.

**Cost.** None.
