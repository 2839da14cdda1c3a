# A file that was too large for its ranked servers was never repaired

Found by the storage tester, a model: `storage/oversized-file-never-repaired`. It stayed at 3 holders, although other servers of the same operators had space.

**Cause.** Three places let the server that was too small stand for its operator: the window did not extend past it, it was chosen as the operator's repairer, and its incomplete claim hid a complete one.

**Fix.** A server is not usable for a shard that it attests as oversized, and windows are recomputed when those flags change. It takes no operator's place among
the repairers, and incomplete holders are counted after complete ones.

**Test**, seen to fail at 420af68: `TestAnotherServerOfTheOperatorTakesAnOversizedFile`.

**Script.** It passes, with and without `--control`.

**Cost.** One copy of the list of usable servers for each flagged shard, in each scan of the windows. Not measured.
