# A paused holder delayed the retry of an interrupted upload

**Found by** the third clients tester, a model. Of 4 servers one was paused, and another restarted during an upload of 600 MiB. `publish` took 89 s.

**Cause.** A failed server was asked again only after every transfer had ended, and a silent one's timeout grows with its size.

**Fix.** While every running transfer is stalled or has had no response, those that ended with a connection error, 502 or 503 are repeated every 2 s. The script's `publish` then ended 5 s after the restart (one run).

**Rejected.** Ending the attempt then: it would cut off a slow holder that the quorum needs.

**Tests.** `TestPausedHolderDelaysNoRetry`, seen to fail, and `TestRetriesEndWithThePausedTransfer`.

**Cost.** Those requests.
