# Three issues that format 3 leaves open

The consensus fixer, a model, looked for a certified rule for each before format 3 was frozen. These are arguments from the code. No prototype was built.

**An operator registers another server's key** (`TestKnownIssueOperatorRegistersAnotherServersKey`).

| Option | Why not |
|---|---|
| The added key must sign the change, which names its operator | It works, but the documented `server add` and `server rotate-key` take only a public key, and the operator key is kept offline. Both would fail, including the runbook's remedy for a stolen key. The bug costs a new key, and names its culprit |
| An optional proof | The thief omits it |
| A proof takes the key back | The server may already store and vote for the thief. A key would have two indexes, or an index two operators, and a double voter could pass its key on to escape the bar |

The rules already accept a further endorsement, so voters can require the first option later without a format.

**A rotated key bars its operator** (`TestKnownIssueRotatedKeyBarsItsOperator`). A signature has no time. A double vote that a thief signs after the rotation can have the same bytes as one that the operator
signed before it. Every rule therefore bars both or neither, and only the [length of the window](bugs/removed-key-bars-vote.md) is a choice. A waiver by the admins exists: it is `operator reinstate`.

**Non-voters set a sole voter's time** (`TestKnownIssueNonVotersSetASoleVotersHeaderTime`). The voter sees the same offsets when it is 9 hours behind and when the others lie by 9 hours.
Trusting its own clock was our earlier rule, and [deleted retired bytes early](bugs/wrong-clock-shortens-retention.md) after one ordinary fault. The present rule needs a conspiracy, stops no epoch,
and deletes nothing before a holder's own clock agrees.

## Verdicts

Another model later asked whether voters could refuse any of the three, without a rule. It built nothing. A refusal sees the same inputs as a rule, plus the voter's clock.

- **The copied key.** No fix can exist while the documented `server rotate-key NAME PUBLIC_KEY` keeps working (G4, O8): the new key has signed nothing and runs nowhere yet, so an honest rotation and the theft
  send the same bytes. Breaking that command would fix it, as in the first option above.
- **The rotated key.** No fix can exist: an operator that double-votes and rotates before the evidence spreads, and an honest one whose thief signs afterwards, give each voter the same messages at the same times.
  The first must be barred (C22, C24). A refusal by the voter's clock [was built and withdrawn](bugs/removed-key-bars-vote.md).
- **The sole voter's time.** No fix can exist: the voter gets the same samples when its clock is wrong and when the others lie, and C39 requires it to follow them in the first case.
