# A reconnected full server served retired files as confirmed

**Found by** the core tester, a model: `core3/reconnected-full-server-serves-retired-file`. After a partition of one second, a server with a full disk gave retired and replaced bytes without `Mirrormesh-Unconfirmed`.

**Cause.** One failed search for a manifest page made reads skip all later searches in that epoch, and answer from the old ledger. The mark came from the poll of the voters, which had confirmed the newer epoch.

**Fix.** An answer from the old ledger is always marked. Reads search again once the voters have answered a poll that began after the failure.

**Test.** `TestUnprovenFileIsMarkedUntilAReconnectedServerFetchesItsPage`. Both of its checks failed without the fix.

**Cost.** If voters answer but no peer supplies a page, a read can wait 5 s after each poll, instead of once in an epoch.
