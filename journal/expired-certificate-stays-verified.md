# A mirror with an expired certificate stayed verified

**Found by** the clients tester, a model: `clients3/expired-certificate-stays-verified`. The stable address kept redirecting to such a mirror.

**Cause.** Audits and the redirector's checks kept their connections open for ever, and only a handshake verifies a certificate.

**Fix.** Neither trusts a connection after its certificate's expiry. A certificate can also be replaced by an invalid one, so reads and audits reuse a TLS connection for 10 to 20 minutes,
and the redirector reconnects every 2 minutes on average.

**Tests.** `TestConnectionIsNotReusedAfterItsCertificateExpires` and `TestOpenConnectionHidesNoExpiredCertificate` failed without the fix. The redirector's periodic reconnection has no test.

**Cost.** Those handshakes, and a new slow start for each. Not measured.
