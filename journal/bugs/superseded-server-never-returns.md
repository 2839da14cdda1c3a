# A superseded server never returned

Found by the trust tester, a model (`trust/superseded-server-never-returns`).

**Symptom.** After a copy with its key had run briefly, a server stayed stopped until a manual restart.

**Cause.** The supervisor waited for nothing.

**Fix.** It polls `/v1/servers` of up to 3 other operators, and starts again when most report its key as offline. A false report only makes the other process yield.
**Rejected.** A timer, with which two processes would displace each other for good. Following gossip, which needs peer links under the shared key.

**Test.** `TestASupersededServerReturnsOnceTheOtherProcessStops`, seen failing without the fix. **Cost.** None.

The script passes with and without `--control` (one run each). The server was verified 13 s after the copy stopped, at five times the default speed.
