# A removed key stopped large publications

**Found by** the peers tester, a model (`peers/removed-key-blocks-bulk-publish`): two small requests a second for a future epoch made every large publication time out.

**Cause.** `handleSubmit` held the one slot for large changes while it waited for the sender's unproven epoch. Any active key could have done the same.

**Fix.** The wait comes first, and each [account](removed-key-silences-operator.md) has one waiter for the slot.

**Test:** `TestRequestsForAFutureEpochDelayNoLargeChange`, seen to fail with the wait inside the slot.

**Script:** passes, with and without `--control`.

**Cost.** None measured.
