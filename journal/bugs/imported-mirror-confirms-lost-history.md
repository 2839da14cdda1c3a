# A mirror that had skipped epochs confirmed a lost history

**Found by** the second ledger tester, a model (`ledger-review2/imported-mirror-confirms-lost-history`). A mirror returned with the lost epoch 24 to a recovered voter at epoch 6.
For 2 s it answered 404 for a saved file, and served a retired one unmarked.

**Cause.** The mirror had imported epoch 24, and so had no header of epoch 6 to compare with the voter's. It took the voter to be merely behind.

**Fix,** by the recovery fixer, a model. A status that names a header also gives its time. A skipped epoch that is dated after the ledger's newest counts as another history:
its sender confirms nothing, and a starting server compares chains with it.

**Option not taken.** Fetching that certificate would add a round trip to confirmations beside any lagging voter.

**Test,** seen to fail: `TestMirrorThatSkippedEpochsConfirmsNoLostHistory`.

**Cost.** 10 bytes in an answer that no earlier release requests. By reading: if the voters' clocks step back, a lagging voter may not count until it has caught up,
and a recovery whose clock is behind the lost history's last epoch is not detected.

The script passes with and without `--control` (one run each).
