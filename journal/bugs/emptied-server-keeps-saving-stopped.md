# Emptying the holder of a lost history did not resume saving

The operations tester, a model, recovered a sole voter and emptied the mirror that `the archive has two histories` named, as the manual says. That mirror had joined after the backup.
No save succeeded in 150 s.

**Cause.** A conflict ended only when its holder proved an epoch of the ledger's history. A server outside the recovered membership gets no epoch, and its admission is a change too.

**Fix.** A conflict also ends when its holder answers a request for its chain with epoch 0. The script then saved within a second.
Ending it on any answer without a proof was rejected: a lost history that is shorter than the ledger gives that answer to an import.

**Test.** `TestConflictEndsOnlyOnceItsHolderIsEmptied` was seen failing without the fix.

**Cost.** The holder's word is unproven. A dishonest holder could already hide its history.

## Several voters

An emptied server knows only the genesis membership, so later voters never get its answer.
With two recovered voters on real processes, no save succeeded in 54 s, and `status` through the founder named no stall. One succeeded within 4 s of a block on the second voter.

If a voter took any other's word that the holder is empty, one faulty voter could lift the refusal. If admissions were exempt, they could be confirmed and then lost.
So a voter now asks the others at each comparison, with `catchup.emptied/1`, and ends the conflict if more than f have seen the empty ledger. The ledger fixer, a model, saw
`TestConflictEndsOnceEnoughVotersSawItsHolderEmptied` fail without that.

That left four or more voters, and a founder without a vote, since only the founder sees the holder. The consensus fixer, a model, added `catchup.empty-proof/1`:
each voter sends a nonce through the voters of the genesis, and the holder signs it while its ledger is empty. A relay can neither forge nor replay that.
`TestConflictEndsOnlyWithARelayedProofOfAnEmptyLedger` was seen to fail without it.
The first version passed a test, but not on real processes: it relayed each call at once, and a server outside the membership can be called only while it is connecting.
The relay now stores the requests until then. With four recovered voters, saving resumed after 14 s, against not within 150 s (one run each).

It costs one call to each voter of the genesis at each comparison, only during a conflict. If none of them runs, the holder reaches nobody and must still be blocked.
