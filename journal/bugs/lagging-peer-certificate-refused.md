# A mirror refuses a valid certificate from a peer that lags (open)

**Found by** the second recovery reviewer, a model, on real processes. A mirror answered 503 for an epoch that it had skipped. Only a peer with a full disk had the certificate. A regression of db79d18.

**Cause.** The mirror had also skipped that peer's newest epoch, so it could not tell the peer's history from one that a recovery has lost.

**Not undone,** by the last saving fixer, a model. The [old bug](lost-certificate-deletes-abandoned-ledger.md) was worse: a server stored the certificate of a lost history as the archive's. This one ends once a current peer has the certificate.

**Test:** `TestKnownIssueLaggingPeersCertificateIsRefused`.
