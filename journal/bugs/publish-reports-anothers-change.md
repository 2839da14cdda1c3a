# `publish` reported another command's change as its own

**Found by** a model, in one [run of the history load](../history-load-runs.md). A command listed a replacement of epoch 1014 beside its deletions of epoch 1017.

**Cause.** Another command had saved the same bytes first. The client rightly left that operation out of its retry, but printed its first plan.

**Fix.** A publication is atomic, so if only some of its operations have their effect, another made them. Such a file is reported as unchanged, and such a deletion is not listed.
If others made all of them, the client cannot tell, and prints its plan.

**Test.** `TestResultOmitsChangesThatAnotherPublisherMade`, seen to fail without the fix. **Cost.** None.
