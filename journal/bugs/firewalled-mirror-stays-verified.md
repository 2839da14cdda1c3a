# A mirror that refused new connections stayed verified

**Found by** the clients tester, a model: `clients3/firewalled-mirror-stays-verified`. Behind a stateful firewall, 4 of 6 mirrors still counted as holders after 200 s.

**Cause.** Audits and the redirector's checks reused one connection for ever.

**Fix.** An audit first dials the mirror, unless a dial has succeeded in the last 45 s. The redirector reconnects every 30 s on average.
The new connection [replaces the idle ones](repointed-mirror-stays-verified.md).

**Tests.** `TestProbeFailsAMirrorThatAcceptsNoNewConnection` failed without the fix. The redirector's reconnection has no test.

**Cost.** About 7 handshakes a minute for each server, and 2 from each redirector. Not measured.
