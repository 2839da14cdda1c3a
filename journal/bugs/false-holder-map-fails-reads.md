# A false holder map hid every honest holder

**Found by** the proofs tester, a model: `proofs/false-holder-map-fails-reads`. 5 of 5 runs of `get -r` failed.

**Cause.** The servers of a stored map supplied every later check of it. One mirror under 200 path prefixes had the majority of the directory, and the search used only those URLs.

**Fix.** Only the seeds are known to be distinct servers.
- Every request that compares or merges unsigned answers (directory, attestations, evidence, pending changes) asks seeds. Others follow once each seed has answered, failed or is silent, or after 3 s.
- If directories dispute a URL, the server's signed attestation decides. It also decides a disputed state if fewer than three seeds answered. That covers an archive file with two servers.
- The search ends with the seeds.

**The same mistake elsewhere,** each reproduced by a test that failed before its fix:
- 32 refusals of aliases ended a lookup before any honest seed was asked. Seeds are exempt from that limit, and precede the distant servers of the map (`TestRefusalsOfAliasesFailNoLookup`).
- Three rejections of aliases were final for a change. Two must be from seeds (`TestRejectionsOfAliasesAreNotFinal`).
- `status` showed one server's age of the epoch. The local clock overrides a lower age of a stale epoch (`TestStatusOfOneServerCannotHideAStall`).

**Rejected.** Attestations for every directory: they are far larger, and honest lists rarely disagree. Counting hosts: one server can have many.
Dropping a map when a search succeeds: honest maps omit holders too, and the periodic renewal already replaces it.

**Tests.** `TestAliasesOfOneMirrorFailNoRead` (404, with a map) and `TestSignedURLsDecideADisputedDirectory` failed before the fix.

**Script.** 0 of 5 runs fail. The control passes.

**Cost.** Those requests go to seeds, not to near servers, and wait up to 3 s longer while seeds are silent. With fewer than two reachable seeds, a true rejection takes up to 32 requests.

**Limits.** A truthful seed must answer within 3 s of the lying one. A hint may still name any host, so a mirror can make a gateway send a GET of a
`/v1` route into its own network, and the gateway's error repeats up to 1 KiB of the answer. That is from reading. A signed URL has the same freedom, and a ban on private addresses would break meshes in one network.
