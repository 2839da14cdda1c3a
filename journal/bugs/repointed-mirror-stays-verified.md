# A mirror whose name led to another web server stayed verified

**Found by** the audit tester, a model: `audit-review3/repointed-mirror-stays-verified`. Every new reader got 404 for 240 s.

**Cause.** An audit [dialed](firewalled-mirror-stays-verified.md) the mirror, and then sent its read on an older connection.

**Fix.** The new connection replaces the idle ones.

**Test.** `TestProbeFollowsAChangedAddress` failed without the fix.

**Cost.** About once a minute, a server's reads from a mirror that it audits begin on new connections. Not measured.
