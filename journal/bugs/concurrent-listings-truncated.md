# Steady readers of large listings were cut off

**Found by** the tester of the client fixes, a model: `clients-review/concurrent-listings-truncated`. Of 100 readers, 64 finished. It was a regression of the
[bound on responses](slow-readers-exhaust-memory.md).

**Cause.** At the bound, a connection was closed even if it had just made progress.

**Fix.** A response yields only if it has stalled for 3 s, or if its client would still hold as much as the new one. Otherwise the new request gets 503 with `Retry-After`, before its header.

**Test.** `TestStalledReadersOfBufferedResponsesYieldToOthers` requires that refusal, and that exactly the yielding responses are closed. It sets the new timeout, so the script is what showed the failure.

**Cost.** A server sends about 48 listings above 512 KiB at once. The release had no such limit.

**Script.** It passes, and so does its control.
