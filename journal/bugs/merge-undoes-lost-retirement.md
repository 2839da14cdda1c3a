# Servers discarded a lost retirement, and another merge published the file

**Found by** a model tester. A lost history added and retired a file. Servers with all of it deleted their abandoned ledgers by themselves, and the merge of a server with only the addition served the file again.

**Cause.** A ledger counted as redundant if its plan was empty, and changes that cancel out give an empty plan.

**Fix.** A ledger goes without a merge only if no unmerged epoch changed anything. The merge also marks content that the history saved and retired, and repeats the marks of merges that a second recovery has lost. A merge refuses while another server reports a later retirement.

**Test.** `TestMergeOfAnOlderHolderKeepsARetirement`, `TestMergeOfALostMergeKeepsItsRetirement`, `TestMergeOfAShorterHistoryWaitsForTheLongerOne`.

**Cost.** `doctor` asks for a merge even if the publisher has repeated every lost save.
