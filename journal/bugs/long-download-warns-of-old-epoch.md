# A long download ended with a warning about a healthy mesh

**Found by** the second clients tester, a model.

**Cause.** The age of the epoch from a command's start was judged at its end.

**Fix.** It is judged at the start.

**Test,** seen to fail: `TestStaleWarningIgnoresTheDurationOfACommand`.

**Cost.** No warning for a quorum that is lost during the command.
