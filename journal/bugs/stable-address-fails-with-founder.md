# The stable address failed when the founder's server stopped

**Found by** the clients tester, a model: `clients3/stable-address-fails-with-founder`. The redirector had the archive file from `init`.

**Cause.** A client learned further servers only by reading bytes, which a redirector never does.

**Fix.** Fetching the audited map also keeps a holder map, and renews it at once if it has fewer servers. Without that renewal the script still failed.
The relay of `/v1` still uses only the servers of the archive file.

**Tests.** `TestClientThatFetchesAuditedMapsOutlastsItsOnlySeed` failed without the fix.

**Cost.** A redirector fetches a holder map about every 20 s.

**Gateways** that served only listings or `HEAD` had the same bug, as that tester read from the code. They now keep a holder map too, from their fourth request.
`TestGatewayThatReadsNoBytesLearnsFurtherServers` failed without that.
