# One error after the loss of `holdings.state` left the usage uncounted

A lead of the fourth operations tester, a model, from the code. A test of the storage reproduced it. The server could then exceed its quota, and a full one claimed few of its files.

**Cause.** Only the next start repeated the recovery of the state.

**Fix.** The server repeats it after 30 s, and doubles that delay up to an hour.

**Test**, seen to fail without the fix: `TestUsageIsCountedAfterAnErrorInTheRecoveryOfTheState`. **Cost.** None.
