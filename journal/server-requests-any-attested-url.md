# A server sent requests to any address that a member attested

**Found by** a tester, a model, from reading. Another model reproduced it in a network namespace: 5 servers at a public address, of which one attested the URL of a mock service on loopback. That service got 86 requests in 40 s.

**Cause.** Audits, repairs, relayed reads and the polls of a superseded server dialed any attested URL. The bootstrap followed redirects, so a listed server could choose the path too.

**Fix.** They use the client's `dialguard`, with the server's archive file and its own `public.url`. The bootstrap follows no redirect.

**Tests.** `TestServerOfAPublicArchiveSendsNoRequestToAnAttestedPrivateURL` and `TestBootstrapFollowsNoRedirect`, seen to fail without the fix. Real processes: 0 requests.

**Private networks stay permitted.** The first version refused them too. The ledger tester, a model, showed that with split DNS an honest server then became unverified, and
that an emptied founder had 0 of 20 files after 130 s. That was worse than the bug, so servers refuse only loopback and link-local addresses.

**Open.** Peer links and dial-backs still go to any address: `TestKnownIssueMemberDirectsPeerHandshakesToAnyAddress`. A public archive may run its peer links over a private network,
and the same guard would end its quorum in an upgrade. The member chooses no byte of the handshake and sees no answer, but the duration of a dial-back may show whether a port is open.
