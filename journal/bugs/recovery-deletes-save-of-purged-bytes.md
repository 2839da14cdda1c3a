# Following a recovery deleted a lost save of purged bytes

**Found by** a model tester. Files were purged, and published again with `--allow-purged` in epochs that a recovery lost. Their holder deleted them within 4 s of following it.

**Cause.** Every start repeats every purge, and the pin of the later upload had moved or counted as expired.

**Fix.** Only a purge of the current generation passes an abandoned ledger, and a later pin whose epoch was skipped is not void. The merge allows such bytes, as their publisher had.

**Test.** `TestEarlierPurgeWaitsForTheMerge`, `TestEarlierPurgeSparesOnlyALostUpload`.

**Cost.** A server that missed an earlier purge and has an abandoned ledger deletes those bytes only after the merge.
