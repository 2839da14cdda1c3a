# A full server answered 410 for a file whose bytes were retired and published again

**Found by** the second saving reviewer, a model, on real processes. Two ranges of the live path got 410, and a plain download ended after 1 MiB.

**Cause.** The path was resolved in a newer epoch than the ledger's. The check between the parts of a response read only the ledger, which had the old retirement.

**Fix,** by the last saving fixer, a model. That check ignores a retirement in a ledger that is older than the file's version.

**Test,** seen to fail: `TestEarlierRetirementWithdrawsNoRepublishedFile`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** While the ledger lacks that version, a second retirement ends no response that has begun, as for any file that the ledger lacks.
