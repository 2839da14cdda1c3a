# `get` ignored the first SIGTERM while its output was blocked

**Found by** a model tester that read the code, for a full pipe and for a FIFO without a reader.

**Cause.** No context interrupts a blocked `write` or `open`.

**Fix.** The download to a stream runs in a goroutine, which a cancelled command leaves to the end of the process. A writer that returns early would have to copy every byte, since its caller reuses the buffer.

**Test.** `TestCancelledGetReturnsWhileItsOutputIsBlocked` hung without the fix.

**Cost.** None.
