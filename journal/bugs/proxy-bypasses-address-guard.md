# A proxy bypassed the address guard

**Found by** a tester, a model, from reading. With `HTTP_PROXY` and `HTTPS_PROXY` set, a mock proxy received requests for a private URL that a mirror had named.
A mirror could also name the proxy's own port.

**Cause.** The guard checked the address that was dialed, which was the proxy's, and trusted it.

**Fix.** Clients, gateways, redirectors and servers judge the target of a proxied request too. An IP address is judged as such, and a name by the local resolver.
`localhost` names and numeric forms such as `127.1` count as loopback. A name that does not resolve counts as private if it has one label or a suffix such as `.internal`.

| Rejected, by reading | Why |
|---|---|
| Refuse a name that does not resolve | Many networks with a proxy resolve no public name |
| Send the proxy the resolved address | An HTTP proxy takes `Host` from it, and lists of permitted domains would refuse it |

**Tests.** `TestMirrorCannotNameAPrivateHostThroughAProxy` failed without the fix. `TestGuardJudgesTheTargetBehindAProxy` covers the forms of a host.
`TestMirrorOfAPublicArchiveCannotNameAPrivateHost` now reads a range, since the lookup of a whole file brings its bytes. It fails without a guard.

**Cost.** Behind a proxy, one DNS lookup for each mirror in 10 minutes. A silent resolver delays that request by 1 s.

**Open.** `TestKnownIssueProxyResolvesANameToAPrivateAddress`. No fix can exist in a client that must send names to its proxy: neither HTTP nor SOCKS shows it the address before the proxy connects.

The fix had [a regression](proxy-guard-stalls-private-publish.md) in private archives.
