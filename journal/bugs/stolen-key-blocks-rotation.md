# A stolen operator key blocked its own rotation

**Found by** the tester of admitted limits, a model (`admitted/stolen-key-blocks-rotation`): 5 of 5 rotations that governance signed failed while the thief edited a server.

**Cause.** Every change of an operator had to name the current revision, which the operator's key alone can advance.

**Fix,** in [format 3](../format-3.md). A change whose signers suffice without the operator may name any revision since the last change that the admins signed.
That covers the rotation, and also ending the vote, removing servers, correcting the prefix and reinstating.

Rejected: any earlier revision, as for a removal. An abandoned rotation would stay valid after a later one, and an old `set-voting` could be replayed.
Also rejected: a separate counter that the change names. The drafter would have to know who will sign.

**Test:** `TestOperatorKeyCannotInvalidateADecisionOfGovernance`, seen to fail with the rule disabled.
Another model saw that too. With any earlier revision accepted, it and `TestLaterAdminSignatureOrUpgradeInvalidatesAnEarlierDecision` failed.

**Script:** passes, with and without `--control`.

**Cost.** The format. A thief can still remove the operator, which is final, and add servers, which the operator must then remove.
