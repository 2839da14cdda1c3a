# The commit of a stage overloaded every voter

**Found by** a model tester (`limits/commit-beside-other-files-stops-saving` and `limits/files-becoming-directories-stop-saving`). After 125,000 other files in its directory,
or with 300,000 files that became directories, a large `publish` used all cores of every voter, also after it had gone. Other saves exited 5.

**Cause.** The check descended the trees for each changed path and each junction. Every request, retry and epoch started another, and none ended with its caller.

**Fix.** [One ordered join, and one shared check that can be cancelled](../cost-of-a-check.md).

**Tests,** seen to fail: `TestCheckOfACommitSkipsWhatOthersHaveSaved`, `TestCheckOfJunctionsReadsThePagesInOrder`, `TestOnlyTheSubmitterChecksAnExpensiveCommitBeforeItsProposal`,
`TestProposerAddsOnlyInexpensiveChangesAfterItsLimitOfWork` and `TestSmallSaveWaitsForOneOfSeveralCommits`. `TestExpensiveCheckIsSharedAndEndsWithItsLastWaiter` covers the new checker.

**Scripts.** Both pass, at a load average above 150. The servers took 19 s of CPU time for the first, against 525 s, and 109 s for the second, against 282 s. They took none after the client's exit.

**Cost.** An invalid expensive change now enters a proposer's pool, and is dropped by its build. A waiting one learns of its rejection up to 16 epochs later.
