# A removed key spent its operator's budgets

**Found by** the trust tester, a model (`trust/removed-key-silences-operator`): invalid attestations from a rotated key kept all servers of its operator unverified.

**Cause.** The transport charged inactive keys to a shared account. Gossip, the pool and catch-up each looked up the key's operator instead.

**Fix.** `Membership.FindAccount` decides for all of them. Gossip also counts evidence that is not certified yet.
Rejected: refusing the methods of inactive keys. An excluded server could then not forward a change, and the shared account already bounds them.

**Tests:** `TestInactiveKeySpendsNoBudgetOfItsOperator` and `TestRemovedKeyReplacesNoHintOfItsOperator`, each seen to fail without the fix.

**Script:** passes, with and without `--control`.

**Cost.** One inactive key can use up the account of the others, which need it only to learn their state.
