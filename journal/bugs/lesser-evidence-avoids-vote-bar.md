# Lesser evidence shielded a double voter

**Found by** the peers tester, a model (`peers/lesser-evidence-avoids-vote-bar`): a voter reported a double attestation of its own first, and its standby then kept the vote.

**Cause.** `Editor.Exclude` returned "no effect" for an excluded server before it barred the operator.

**Fix,** in [format 3](../format-3.md). A server records whether its double vote was applied, and an excluded one's applies once. Without the record it could be replayed after
every reinstatement. Voters sign it only while the key [voted recently](removed-key-bars-vote.md).
Rejected: refusing the standby's claim, which in the script is certified before the double vote is known.

**Test:** `TestDoubleVoteOfAnExcludedServerBarsItsOperatorOnce`, seen to fail with the rule disabled.

**Script:** passes, with and without `--control`.

**Cost.** The format.
