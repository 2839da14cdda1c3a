# A server that missed `admin upgrade` stayed verified

Found by the operator tester, a model (`operator/left-behind-server-stays-verified`). It ran 3b09a2e, passed its audits for its old inventory, and
answered from its old epoch without end.

**Cause.** No state depended on a server's epoch.

**Fix.** A server that attests for 90 s without reaching an epoch that most of its auditors have is unverified, with the cause `behind`. Its auditors
omit their passes, so that clients, the redirector and earlier releases agree. A new failing verdict was rejected: earlier releases do not know it,
and count a minority's failures as false verdicts. A server of this release also fails `/readyz` then. **Still open:** the old program itself keeps
answering whoever asks its URL directly, here with 404 for the saved file and 200 for the purged one. No change to this release can stop it. Refusing
its peer links was not tried: it would still serve the old bytes, and an upgraded server needs those links to catch up.

**Test.** `TestServerThatStaysBehindIsUnverifiedUntilItCatchesUp` failed before the fix, and `TestServerThatStaysBehindIsNotReady` with it disabled.

**Script.** Passes: the server is unverified after 240 s. It also passes with `--control`.

**Cost.** Such a server no longer counts as a holder, so its files are repaired. `mirrormesh servers` shows it as `awaiting_audit`.
