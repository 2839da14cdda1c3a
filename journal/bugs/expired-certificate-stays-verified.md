# A mirror with an expired certificate stayed verified

**Found by** the clients tester, a model: `clients3/expired-certificate-stays-verified`. The stable address kept redirecting to it.

**Cause.** Audits and the redirector's checks kept their connections open, and only a handshake verifies a certificate.

**Fix.** Both [reconnect](firewalled-mirror-stays-verified.md), and the redirector compares the expiry in each check.
The first fix, e4ac2bd, limited the age of TLS connections, which missed a firewall before a plain port.

**Tests.** `TestOpenConnectionHidesNoExpiredCertificate` failed without the fix.

**Cost.** That of the reconnections.
