# A denial that named a future epoch was never judged

**Found by** the core tester, a model: `core3/future-epoch-denial-is-forgotten`. A mock mirror denied one claimed file "in epoch 2^40", and stayed its audited holder.

**Cause.** The auditor kept the sample until that epoch arrived. The 90 s limited only further deferrals.

**Fix.** After 90 s the sample is challenged again, and stays open until it is proven or a certified manifest retires its file. The other auditors then take it over, with 90 s of their own.
The first version waited for the next round each time, and the script still showed the bug after its 240 s. It passes with an audit at the deadline.

**Test.** `TestDenialInAnEpochThatNeverArrivesIsChallengedAgain` failed without the fix.

**Cost.** An auditor that lags for 90 s repeats each deferred sample once.
