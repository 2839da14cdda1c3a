# The commit of a stage excused every false receipt of its last minute

**Found by** a model tester: a cheat that stored none of 1,000 staged files stayed verified.

**Cause.** An auditor dropped a receipted file whose object had a later epoch, which it took for a retirement and a new addition. A commit raises that epoch too.

**Fix.** The required file follows its object's epoch until that is published, unless a purge lies in between.
The same test in `checkDeferredSamples` stays: there an honest server does deny a file whose commit is later than its inventory.

**Test.** `TestCommitOfAStageExcusesNoReceipt`. The tester's script passes.

**Cost.** One ledger lookup for each sampled receipt, and one in each audit while it is staged.
