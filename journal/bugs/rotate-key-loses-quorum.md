# A key rotation ended the quorum

**Found by** the operator tester, a model (`operator/rotate-key-loses-quorum`): with one of four voters down, `server rotate-key` said "Quorum, unchanged" and stopped all saving.

**Cause.** Removing the voting key ended the vote, and the new key had to claim it. Three voters need the same quorum as four, so that claim could not be certified.

**Fix.** In [format 3](../format-3.md) the same change transfers the vote, but only from 3f+1 voters. With any other count the quorum shrinks by one, which is as safe for
liveness, while a transfer would make 2 or 3 voters depend for good on a key that may never run. In every format, a server answers 503 to a change that ends a vote
without lowering the quorum unless a quorum of the remaining voters answers a probe. That also covers `operator remove` and `operator voting off`.
The preview shows the quorum until the vote is claimed.

Rejected: a check in the command from `status`, which names a dead voter only after its attestation has expired, and would not protect the library or a released command.
Also rejected: a final rejection, which would be wrong if another server reached those voters.

**Tests,** seen to fail with each rule disabled: `TestRemovingAVoterKeepsTheOfflineTolerance` and `TestRemovingAVoterWhileAnotherIsOfflineKeepsTheQuorum`.
Another model saw the first fail without the transfer, and the second without the probes.

**Script:** passes, with and without `--control`.

**Cost.** Such a change waits one round trip for the probes. A refused one fails only after the client's timeout.
