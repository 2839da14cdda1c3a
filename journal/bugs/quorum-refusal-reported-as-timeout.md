# The quorum check's refusal was reported as a timeout

**Found by** the consensus reviewer, a model (`consensus-review/quorum-refusal-reported-as-timeout`). The cause, the fix and the test are in
[vote-transfer-bypasses-quorum-check](vote-transfer-bypasses-quorum-check.md).
