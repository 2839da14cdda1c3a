# Four stalled readers hung every Metalink request

**Found by** the trust tester, a model: `trust/metalink-slots-held-by-slow-readers`.

**Cause.** A request held one of four hashing slots while it wrote to its client, and the others waited without a timeout.

**Fix.** A goroutine hashes into a channel with room for every piece, at most 64 KiB, and then frees the slot. A request waits 30 s for a slot, and then gets 503.

**Test.** `TestStalledMetalinkReadersHoldNoSlot` failed before the fix.

**Script.** It passes, and so does its control.
