# One signer could complete a recovery that had been given up

**Problem.** The admins and two operators' keys sign a recovery of four voters. The voters return, the recovery is given up, and saves go on. One lying voter then adds the last signature:
mirrors and readers leave the later saves, and the voters halt. A reviewer found it; the reviewer and the author of the fix are models.

**Cause.** Not the missing expiry. A voter that signs votes no more, and a record's quorum shares a correct voter with every epoch's quorum, so voters' signatures are safe at any age.
An operator's key signs without stopping its voter, which is an equivocation of that operator.

| Option | Result |
|---|---|
| Expiry by time | A clock would order histories |
| Expiry by epoch | The holder of a later epoch cannot tell a stale record from one that replaces its lost epochs, and would refuse both |
| The old generation certifies a revocation | Somebody must know of the record and act. A second `recover` already did that |
| Servers pass on unfinished records, and a voter stops at its operator's signature | Returning voters can certify epochs before they hear of it. It needs a new message, and no offline signature |
| Permit operators' keys once over a third of the voters have signed | With 7 voters, one liar signs and votes on, and the other completes the record |
| All operators' keys in one command | Safe, but independent operators would have to share private keys |
| The admins always sign last | Safe, but any mistaken `recover sign` would stop a voter without an admin's approval |
| The admins sign last exactly if operators' keys may sign | Chosen |

None but the last was built. The order is a field of the record, so it is in the signed hash. A first sketch had only a rule in the command, and was wrong:
two drafts from one base have the same header, so an admin's signature of one and an operator's of the other could be joined.
Verifiers need no new rule, since the argument rests on what correct signers refuse.

**Cost.** With operators' keys on several machines the admins run a second command, and voters stop before any admin has signed.

**Left.** The last admin can still sign a stale record offline, and a complete record can be withheld. The servers that go on then get the same bytes as if the record had started at once beyond a partition,
which is the limit that a recovery cannot stop unreachable servers. Voters halt, and keep the saves for a merge or another recovery.

**Tests.** `TestNoVoterCompletesAnUnfinishedRecovery` fails without either refusal of `RecoveryFile.Sign`. `TestOperatorsKeysRecoverOnlyAnArchiveThatHasStopped` runs real processes:
operators' keys for running voters, a recovery that is given up and signed after later saves, and one that starts. It is also the first test on real processes of the earlier refusal for reachable voters.

## Former keys

A member with former keys could show a recovery to generation 9,000, which no draft can supersede. It cannot be told from a real recovery that was signed before a lost rotation, so the admins decide:
of a server that `--remove` names, a draft counts only the records that its base authorizes. The error names that option.
