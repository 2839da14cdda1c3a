# One paused server delayed a dry run for every 256 files

**Found by** the second publish reviewer, a model. With one of three servers paused, `publish --dry-run` of 2,560 files took about 40 s.

**Cause.** A regression of [merging three servers' lists](lying-mirror-hides-duplicate-from-retire.md): each query waited 3 s for a third answer. `retire` and `admin purge` send the same queries.

**Fix.** The later queries of one call wait only for as many answers as the previous one received. That dry run then took 6.9 s, in one run on a loaded machine.
A search waits for two answers until two consecutive queries have had only one, or one timeout would let a single mirror hide a path from every later query.

**Test.** `TestPausedServerDelaysAVersionSearchOnce`. In virtual time, ten queries take 30 s without the fix and 3 s with it.

**Cost.** After a timeout, the rest of the call merges fewer lists. If all servers but one are paused, a call waits twice, and that server then decides its other queries.
The search for duplicates first waited for each query then: 60 s for 20 queries.
