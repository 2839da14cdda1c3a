# A paused holder delayed the retry of a holder that had been full

**Found by** the third publish reviewer, a model. Of 4 servers one was paused, and another's disk was full for 3 s. A `publish` of 40 MiB took 25 s.

**Cause.** The [retry beside a paused holder](hung-holder-delays-upload-retry.md) covered only connection errors, 502 and 503.

**Fix.** It also covers a 507 of a server that is not draining. On real processes that `publish` took 4.3 s, against 25.3 s (one run each).

**Tests.** A new case of `TestPausedHolderDelaysNoRetry`, seen to fail, and one of `TestRetriesEndWithThePausedTransfer`.

**Cost.** A full server gets an offer every 2 s, while receipts are lacking and no transfer is active.
