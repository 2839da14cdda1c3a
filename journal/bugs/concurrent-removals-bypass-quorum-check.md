# Two changes that each passed the quorum check stopped saving

**Found by** the consensus reviewer, a model (`consensus-review/concurrent-removals-bypass-quorum-check`). The cause, the fix and the test are in
[vote-transfer-bypasses-quorum-check](vote-transfer-bypasses-quorum-check.md).
