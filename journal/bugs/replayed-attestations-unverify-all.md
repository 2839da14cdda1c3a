# Replayed attestations after a restart of every server

Found by the trust tester, a model (`trust/replayed-attestations-unverify-all`). After a restart of all servers, one member pushed
recorded attestations, and the honest servers were unverified in 99% of the samples.

**Cause.** Sequences live only in the peers' memory, so they begin at 1 again. Any recorded attestation outranked the current
one, and its age made the server `offline`. The victim continued one above it, still below the rest of the record.

**Fix.** `Tracker.isReplay`: while the latest attestation is fresh, one of another incarnation that is over 10 s older, or not fresh, does
not replace it. Gossip still orders by sequence alone, so all releases converge on one version. When a running server finds another
incarnation above its own, `signStatement` skips one sequence for each second of that attestation's age, which passes all that followed it.

| Rejected | Why |
|---|---|
| Start each incarnation at mesh time | A digest entry grows from about 4 to 6 bytes for good, and a wrong clock defeats it |
| A stored high-water mark | It is absent at the upgrade and on an empty disk |
| Order by freshness in gossip | A released peer would offer the higher sequence in every exchange |
| Ignore any older time | Tried. A restart with a clock that is a few seconds behind then looked like a duplicate key, in two existing tests |

**Test.** `TestReplayAfterRestartOfAllServersUnverifiesNone`, seen to fail without the fix. Script: 0% unverified, and 0% with `--control`.

**Cost.** None in normal operation. A released server or a client that reads `/v1/attestations` sees the replay until the victim's next
attestation, which is due within 10 s. That can happen once for each earlier restart of the whole mesh.
