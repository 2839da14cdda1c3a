# A download of a past epoch used old retirements

Found by the reviewer of the confirmation, a model. Beside one cut-off server, 22 of 24 readers who ran `get -r --epoch N` saved a retired file without a warning. 420af68 does the same.

**Cause.** `SelectEpoch` accepted a saved checkpoint of any age for an epoch up to it, so the walk showed the retirements of that checkpoint. `ReadFile` then ignored a holder's mark.

**Fix.** `SelectEpoch` confirms the checkpoint as the read of a live file does, at most once a minute, and goes on with a warning if it cannot. That alone leaves a minute, and any
list of files that a program keeps, so `ReadFile` answers a mark with a lookup of the hash. A confirmation for every listing was rejected: a fixed epoch is listed from the cache.

**Tests.** `TestWalkOfAPastEpochReportsRetirementsAfterTheSavedCheckpoint`, `TestReadFileChecksAnIsolatedHolderForARetirement` and `TestPastEpochIsListedWithoutAConfirmation` failed without the fix.

**Script.** `freshness-review/cited-tree-returns-retired-file` passes, with 0 of 24 readers, and with `--control`.

**Cost.** One poll for a command with `--epoch`: the median of 31 `ls --epoch` went from 29 to 37 ms on loopback, on a loaded machine. Without a quorum it waits
[like any read](gateway-stalls-without-quorum.md). A file that a cut-off holder offers is requested twice.
