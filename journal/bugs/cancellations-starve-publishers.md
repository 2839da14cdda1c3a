# The cancellations of one update starved other publishers

**Found by** the third publish tester, a model, with 5,000 files, an uplink of 2 Mbit/s and no fault. It was a regression of [an attempt](narrowed-precondition-mixes-a-directory.md), 1e62a2a.
A publish to another directory than the contended one exited 5 after 80 s, against 11 s with the narrowed precondition (one run each).

**Cause.** A cancellation expires the changes of every other publisher.

**Fix.** 79e3a81 undoes the attempt, which reopens its bug.

**Test.** None has the other publisher. [That of the starved update](excluded-writer-starves-publish.md) fails with the attempt.
