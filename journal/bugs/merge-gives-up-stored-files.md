# A merge called files missing that running servers stored

**Found by** a model tester. A 410 for republished content, a 429 at a monthly cap, and a removed holder each counted as absence. `--skip-missing` then made every holder delete its abandoned ledger.

**Cause.** Any error of the first read meant missing, and the merged headers released every server.

**Fix.** A file is missing only if every active server has answered that it has no intact copy. `--skip-missing` marks what it leaves out. A server that stores such a file keeps its ledger, and a merge beside it saves the file.

**Test.** `TestMergeChangesNothingBeforeItHasEveryFile`, `TestSkippedFilesReturnFromAServerThatStoresThem`, `TestLedgerWithASkippedFileStaysOnItsHolder`.

**Cost.** While one file is not found, a server that is offline blocks the merge until it returns or is removed.
