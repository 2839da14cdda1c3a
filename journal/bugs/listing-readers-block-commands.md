# Readers of a large listing made commands fail

**Found by** the tester of the second fixes, a model: `second-review/listing-readers-block-commands`. With 200 steady readers on a sole server, `publish` exited 5.
It was a regression of the [refusal at the bound](concurrent-listings-truncated.md).

**Cause.** Listings could fill the whole budget, so every `/v1` answer above 16 KiB was refused.

**Fix.** 8 of the 32 MiB are for `/v1` alone.

**Test.** `TestListingsLeaveMemoryForTheAnswersThatCommandsNeed` failed before the fix.

**Left.** Enough steady readers of large `/v1` answers can still fill the budget, and a sole server's clients then get 503.

**Script.** It passes, and so does its control.
