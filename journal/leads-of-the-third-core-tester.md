# Leads of the third core tester

That tester, a model, saw the first and read the others from the code. Each test failed without its fix.

| Bug | Cause | Fix and cost | Test |
|---|---|---|---|
| A server with a full disk answered `/v1/holders` of a retired file with 200 | The route read only the ledger | It looks the file up in the newer epoch, and answers 503 if that retired it. The route now needs a recent poll of the voters, as a read does | `TestMirrorWithAFullDiskDeletesPurgedBytes` |
| A file could be served unmarked although it was resolved before the confirmation | The mark came from a second call, which could have found a later epoch | The resolution carries its own mark | `TestFileKeepsTheConfirmationOfItsResolution` |
| One wholly damaged copy defeated a merge that two copies allow | Its chunks used up the 1,024 attempts | Each pair is tried too, for up to 1,024 hashes each | `TestMergeCopiesReturnsOnlyTheIntactObject` |

Three servers of one operator no longer corroborate each other: since 27647d2, `ListVerdicts` yields one verdict for each operator.
