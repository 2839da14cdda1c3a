# Concurrent updates of one directory refused each other until some exited 5

**Found by** the second saving reviewer, a model, on real processes. Eight machines at 1 Mbit/s each replaced their own 1,000 files, and excluded the others'. Three exited 5. A regression of c00520d.

**Cause.** All had reservations, so none waited. Each round saved one, and the timeout ended the rounds after 45 s.

**Fix,** by the last saving fixer, a model. Once an update has seen another reservation, a refusal for its precondition restarts the timeout, for up to 10 times that timeout.

**Test,** seen to fail: `TestUpdateRetriesBeyondItsTimeoutBesideAnotherReservation`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** N updates still take N rounds: 109 s in that run, and within 30 s for the reviewer at ef5c8d4, which [could mix them](narrowed-precondition-mixes-a-directory.md). By reading, rounds that take over 7.5 minutes in all need a longer `--timeout`.
