# A voter that could not write still counted as available

Found by the core tester (`core/full-voter-passes-quorum-check`, `core/drain-counts-voter-that-cannot-vote`) and the operations tester
(`operations/doctor-passes-hung-disk`), both models.

**Symptom.** With one of four voters on a full or failing disk, `operator voting off` was certified and `drain` said "safe to switch off". Saving then stopped.
`status` had 4 of 4 voters. With a hung disk, `doctor` passed.

**Cause.** Such a voter attests, passes audits and answers probes. Only the voter itself knew of a failed save, and nothing noticed a write that did not return.
The quorum check and `status` also counted a voter that was unverified as `behind`.

**Fix.** A goroutine beside the event loop checks every 2 s for a failed save, and for a step that has lasted 7 checks. A voter then sends `voter.disk-failure/1` to every server.
The quorum check, `drain`, `status` and the standby use that report for 10 s, and `doctor` fails on the local error. The quorum check and `status` also omit a voter that is `behind`.

| Rejected | Reason |
|---|---|
| A flag in the attestation | Earlier releases refuse an unknown field, so it would need format 3 |
| Asking each voter | Every `status` would wait for up to 150 calls, also while all is well |
| A probe that waits for the newest epoch | A slow but working voter would cause refusals |

**Tests.** `TestQuorumCheckOmitsVoterUntilItsDiskRecovers`, `TestQuorumCheckOmitsVoterThatIsBehind`, `TestStandbyTakesOverFromVoterWithDiskFailure`,
`TestDrainOmitsVoterWithDiskFailure`, `TestStatusOmitsVotersThatAreBehindOrCannotWrite` and a case of `TestChecksGradeTheirInput`. Each was seen failing without the fix.

**Cost.** A failing voter keeps a link to every server, and sends an empty message on each every 2 s. Earlier releases drop the message.

**Limit.** Peers learn of an error within 2 s of the first failed write, and of a hang within 16 s. An idle voter writes once a minute. A voter of an earlier release reports nothing.
