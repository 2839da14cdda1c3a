# Other clients' listings cut a paused ZIP

**Found by** a model tester: `serving/listings-cut-zip`. A ZIP of 5,000 files was closed after a pause of 3 s.

**Cause.** Its CRCs were charged to the budget of buffered responses, whose stalled connections yield. That budget also closed them when this did not make room, and a listing that was being measured recorded no progress.

**Fix.** ZIPs have a budget of their own, which covers their buffers too, and in which a stall closes nothing. A budget closes connections only if that makes room. Each charge records progress.

**Test.** `TestPausedZIPDoesNotYieldToListings` and `TestNoConnectionIsClosedUnlessThatMakesRoom` fail without the fix. The script passes.

**Cost.** A server sends at most about 1,300 ZIPs at once.
