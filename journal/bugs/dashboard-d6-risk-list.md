# The list of files at risk was incomplete

Found by the dashboard tester, a model, in a browser on 24 servers. It has no script. It listed 108 of 137 files, and one of 29 paths with equal content.

**Cause.** The page showed the status, which has 5 paths of each of 100 shards. The ledger indexes one path of each object.

**Fix.** The page reads up to 500 objects from the shards at risk itself. It finds their other paths by a scan of the manifest, for 1 s or 500 paths
a page, within the budget of searches. An index of all paths was rejected as a change of stored data. The summary says that equal contents count once.

**Tests.** `TestRiskPageListsUpToItsLimit` and `TestRiskPageNamesEveryPathWithTheContent` fail with the cut at 100 shards and without the scan.
Another model saw both fail that way. Neither reaches the repairer's own cut at 100 shards, so it added `TestStatusHasTheShardsForAWholeListOfFilesAtRisk`, which fails with that cut.

**Cost.** An open page uses up to 1 s of the search budget every 15 s, while files are at risk. Only the first 1,024 objects of a shard are examined, as before.
