# A power loss of the whole mesh cleared open challenges

Found by the tester of admitted limits, a model (`admitted/power-loss-clears-dropper`). After every server was killed, a caught dropper was an audited
holder again, in 5 of 5 restarts and for up to 12 s of a policy that is 5 times as fast.

**Cause.** Open samples and loss counts existed only in memory and in gossiped attestations.

**Fix.** Every server stores them in `challenges-v1.cbor`: the samples that the auditors list while a server is unverified for an open challenge
or a loss, until most of its auditors pass it, and the loss counts. A new assignment asks those samples first. They need no majority, since
asking a sample fails no honest server. The tracker restores the losses, so the delay keeps doubling.

| Rejected | Why |
|---|---|
| Only auditors store them | After 70 minutes without power all auditors have rotated. The test has a downtime of 3 hours |
| New keys in `conduct-v1.cbor` | The released decoder would ignore that whole file after a downgrade |

**Tests.** `TestOpenChallengeSurvivesRestartOfAllServers` and `TestLossDelayKeepsDoublingAcrossRestartsOfAllServers`, both seen to fail without the fix.
Script: 0 s as a holder in 5 of 5 restarts, and the same with `--control`.

**Cost.** One small file, with at most 256 samples for each failed server. It is written at once for a new failure, and otherwise at most every 10 s.
A challenge that has not yet made its server unverified is not stored.
