# The proxy guard stalled `publish` in a private archive

**Found by** the audit tester, a model: `audit-review3/proxy-guard-stalls-private-publish`, a regression of [the guard behind a proxy](proxy-bypasses-address-guard.md). `publish` exited 5 after 44 s.

**Cause.** If the client resolved no host of its archive file, a private archive counted as public.

**Fix.** In that case alone, the certified membership decides: the archive is private if over half of its voters have a private prefix. That opens private networks, and neither loopback nor link-local addresses.
No mirror can forge those prefixes, and the faulty voters are no majority.

**Test.** `TestVoterPrefixesClassifyAnArchiveThatOnlyTheProxyResolves` replaces the expected failure, and failed without the fix. The script was no longer available.
On four real servers at a private address behind a mock proxy, `publish` exited 5 before the fix and 0 after it, and `get` then read the file.

**Cost.** One download of the membership, at the first private address. A private archive whose admins certified public or loopback prefixes is still refused, until the archive file lists its servers.
