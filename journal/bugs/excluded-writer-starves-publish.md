# A writer of excluded paths starved an update

**Found by** the third publish tester, a model, with 5,000 files, an uplink of 2 Mbit/s and no fault. It was a regression of [an attempt](narrowed-precondition-mixes-a-directory.md), 1e62a2a.
An update beside one excluded save every 2 s exited 5 after 73 s, against 28 s with the narrowed precondition (one run each).

**Cause.** A cancellation reserves nothing, so an update loses whenever it takes longer to send than the writer's interval.

**Fix.** 79e3a81 undoes the attempt, which reopens its bug.

**Test.** `TestSteadyWriterOfExcludedPathsBlocksNoUpdate`, seen to fail with the attempt.
