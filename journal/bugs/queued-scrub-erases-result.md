# A queued scrub erased the result of the previous one

Found by the fourth operations tester, a model. With two `scrub` commands at once, one printed "Checked 0 objects; 0 damaged" in 10 of 100 rounds.

**Cause.** The handler read the shared status after the scrub had released its slot. `adopt` did the same.

**Fix.** Each call returns the status that it read while it held the slot.

**Test.** `TestConcurrentScrubsAndWalksReportTheirOwnCounts` depends on a race. With the status read after the slot's release, it failed in 6 of 20 runs, and in 8 of 10 with `-race`. The script passes with and without `--control`. **Cost.** None.
