# Metalink listed any URL that one mirror called verified

**Found by** the proofs tester, a model: `proofs/metalink-lists-unsigned-holders`. The redirector's document named one invented URL and no holder.

**Cause.** A gateway's catalog took the holders from `Client.FindMirrors`, which is one server's unsigned hint.

**Fix.** `catalog.Client.Mirrors` derives them from an `AuditedMap`, which it keeps for the map's refresh interval. That covers the redirector and a local gateway.

**Rejected.** Sharing the redirector's map: a local gateway has none, so there would be two paths.

**Test.** `TestClientListsNoMirrorOnUnsignedHints` failed before the fix. `TestThirdPartyClientsGetTheRightBytesDespiteALiar` still passes.

**Script.** The document lists the 4 holders. The control passes.

**Cost.** While it serves Metalink, a gateway fetches attestations from three seeds every 10 s. Their age is judged by the local clock, so a gateway with a very wrong clock lists no holder.
