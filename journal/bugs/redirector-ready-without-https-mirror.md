# An HTTPS redirector was ready without an HTTPS mirror

**Found by** the clients tester, a model: `clients3/redirector-ready-without-https-mirror`. `/readyz` gave 200, and every download 503.

**Cause.** Readiness considered the scheme of the certified address, and not that of the listener.

**Fix.** It considers both.

**Tests.** `TestTLSListenerCountsOnlyHTTPSMirrorsAsUsable` failed without the fix.

**Cost.** None.
