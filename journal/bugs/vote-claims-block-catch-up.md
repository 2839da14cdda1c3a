# One operator's vote claims ended catch-up

**Found by** the consensus tester, a model (`consensus/vote-claims-block-catch-up`): after 40,000 claims, no server could catch up from an empty disk.

**Cause.** Nothing limited the claims, each is a transition for ever, and catch-up refused more than 32,768 transitions or 256 MiB.

**Fix.** Voters refuse more than 16 moves of an operator's vote at once, and then one an hour. A claim of a vacant vote is exempt: the allowance of server keys bounds those, and a thief
must not delay the claim of a rotated key. Catch-up accepts any number of full parts, and compares the anchor as soon as a part reaches it.

Rejected: a certified limit by header time, which needs a format and an upgrade. Also rejected: storing parts as they arrive, since a chain that later fails the
anchor would have left its transitions in the ledger.

**Tests,** seen to fail with each limit as before: `TestOperatorMovesItsVoteAtABoundedRate`, and `TestChainHasAnyNumberOfFullPartsAndFewShortOnes` with 36,001 transitions.

**Cost.** A 17th takeover in a row waits up to an hour. A server holds the whole chain in memory while it catches up. Archive files and save certificates still
hold every transition, and keep their size limits.

**Script.** Its set-up fails, with and without `--control`, because the 17th claim is refused. We therefore ran it with released servers, which certified all 40,000 claims,
and started only the emptied server from this code. It caught up.
