# A server sent requests to any address that a member attested

**Found by** a tester, a model, from reading. Another model reproduced it in a network namespace: 5 servers at a public address, of which one attested the URL of a mock service on loopback. That service got 86 requests in 40 s.

**Cause.** Audits, repairs, relayed reads and the polls of a superseded server dialed any attested URL. The bootstrap followed redirects, so a listed server could choose the path too.

**Fix.** They use the client's `dialguard`, with the server's archive file and its own `public.url`. The bootstrap follows no redirect.

**Tests.** `TestServerOfAPublicArchiveSendsNoRequestToAnAttestedPrivateURL` and `TestBootstrapFollowsNoRedirect`, seen to fail without the fix. Real processes: 0 requests.

**Private networks stay permitted.** The first version refused them too. The ledger tester, a model, showed that with split DNS an honest server then became unverified, and
that an emptied founder had 0 of 20 files after 130 s. That was worse than the bug, so servers refuse only loopback and link-local addresses.

**Peer links and dial-backs** refuse loopback and link-local addresses too, unless the server's own `peer.address` resolves to one. Debian's 127.0.1.1 permits only itself.
`TestMemberCannotDirectAPeerHandshakeToTheLocalMachine` failed without that. It costs a setting for a server with a public name that reaches peers through tunnels on loopback.

**Open.** `TestKnownIssueMemberDirectsPeerHandshakesToAPrivateNetwork`. The member chooses no byte of the handshake and sees no answer, but the duration of a dial-back may show whether a port is open.

No fix can exist for the handshake: an honest peer at a private address and a member that names another host there sign the same attestation, and only the handshake tells them apart.
The manual promises that a new peer address needs nobody's approval. For the GET, a fix is left to try: permit a private address only after that member has completed a peer handshake at it. That would fail a server behind a separate reverse proxy.
