# The loss of `holdings.state` ended a drain

An audit and storage tester, a model, read it from the code. A server that was reported as safe to switch off then signed receipts and took shards again.

**Cause.** Only that file had the drain flag.

**Fix.** `drain.state` repeats the flag in a second byte, which counts only without the state file. Each start corrects it, since earlier releases change only the state file.
A draining server is assigned no shard, so it [recovers its claims](state-loss-uncounts-full-server.md) as a full one does.

**Tests.** `TestDrainSurvivesTheLossOfTheStateFile`, seen to fail without the fix, and `TestStateFileCorrectsTheDrainRecord`.

**Cost.** One more synced write for a repeated or cancelled `drain`. The loss of both files, as with a replaced disk, still ends a drain.
