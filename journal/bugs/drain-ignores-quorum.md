# `drain` ignored the server's vote

Found by the operator tester, a model: `operator/drain-ignores-quorum`. One of three voters was "safe to switch off", after which neither `publish` nor `server remove` had a quorum.

**Cause.** `measureDrain` looked only at files.

**Fix.** A voter is safe only while a quorum of other voters is verified, not draining, and has attested [since the drain began](drain-last-copy.md).
If the other voters are too few even when all are online, the command exits 1 once the files are handed over, and names the commands that give up the vote.
A standby does not count, since its claim needs a quorum too. The manual puts the removal before the switch-off.

**Rejected.** Exit 0 with a warning: `drain && systemctl stop` would still end the quorum. Giving up the vote automatically needs the operator's key.

**Tests.** `TestDrainFailsWhileTheQuorumNeedsTheVote` (processes; seen to fail at 420af68) and `TestDrainCountsTheQuorumWithoutThisServer`.

**Script.** Its set-up has become impossible: it requires `drain` to exit 0, and `drain` exits 1 with "the archive has no quorum without its vote". The control (4 voters) passes.

**Cost.** `drain` fails on a voter of an archive with up to 3 voters, until it has given up its vote.
