# Slow ZIP downloads took the read-ahead of all others

**Found by** a model tester: `serving/slow-zips-delay-other-zips`. Beside 12 slow readers, a ZIP took 17 s instead of 0.5 s.

**Cause.** Each ZIP kept up to 8 MiB of the shared 64 MiB, whatever the rate of its reader.

**Fix.** The window starts at 512 KiB, doubles in each round trip, and shrinks while members wait over 0.5 s for the reader. The charge for a request ends with that request.

**Test.** `TestSlowReadersLeaveOtherArchivesTheirReadAhead` fails without the fix (15.24 s of simulated time). The script passes.

**Cost.** A ZIP of files above 8 KiB takes up to four more round trips to reach its full window. About 100 readers that stall can still take all of the read-ahead.
