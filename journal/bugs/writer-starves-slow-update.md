# A writer of excluded paths starved an update on a slow uplink

**Found by** the saving reviewer, a model, on real processes. An update of 7,500 files over 1 Mbit/s exited 5 with nothing saved. A regression of c00520d.

**Cause.** The writer waited for the reservation only for its timeout, 45 s, and one attempt of the update took longer.

**Fix,** by the saving fixer, a model. It waits while the reservation is renewed, for up to 10 times its timeout.

**Test,** seen to fail: `TestWriterWaitsBeyondItsTimeoutForARenewedReservation`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** A writer of those paths can wait 7.5 minutes by default, also if a server lies about a reservation's age. An attempt that takes longer can still starve.
