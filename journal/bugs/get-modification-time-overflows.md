# `get` saved a modification time in 2300 as 1901

**Found by** the clients tester, a model, as a lead.

**Cause.** `Chtimes` converts a time to nanoseconds in an `int64`.

**Fix.** The time is clamped to the years 1677 to 2262, as file systems clamp it to their own range.

**Test.** `TestDistantModificationTimeDoesNotOverflow` failed before the fix.
