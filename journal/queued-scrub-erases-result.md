# A queued scrub erased the result of the previous one

Found by the fourth operations tester, a model. With two `scrub` commands at once, one printed "Checked 0 objects; 0 damaged" in 10 of 100 rounds.

**Cause.** The handler read the shared status after the scrub had released its slot. `adopt` did the same.

**Fix.** Each call returns the status that it read while it held the slot.

**Test.** `TestConcurrentScrubsAndWalksReportTheirOwnCounts` uses the new results, so it does not compile without the fix. The script passes with and without `--control`. **Cost.** None.
