# `doctor` repeated an adoption error after its cause was removed

**Found by** a tester, a model, as a lead from the code.

**Cause.** `doctor` reported the last finished walk, and the next one can be 6 hours away.

**Fix.** After a failed walk, `doctor` has the server start another, unless one is running, and waits 5 s for it. A longer walk leaves the check failed, and `doctor` says that it is running.

**Test.** `TestAdoptionErrorIsThatOfANewWalk` failed without the fix. It uses a fake control port.

**Cost.** One walk for each `doctor` while adoption fails.
