# A planned stop was recorded only after the exit

**Found by** a model. On a heavily loaded machine, `make test-upgrades` failed 3 of 4 times, each with one "connection refused" during a planned stop.

**Cause.** The harness was wrong. Any server closes its listener before it exits, and `testnet.json` showed a stop only afterwards. The checker judges a read if its server
answers a sweep later. A sweep dates a group of answers by the last one, up to 250 ms late, and load delays both that and the exit.

**Fix.** The state has the time of each signal. A kill or pause counts from there. SIGTERM starts the fault `stopping`, which excuses only a plain read of that server without any byte:
a refused or closed connection, or the 503 of a read that was waiting for a poll when the services stopped.

**Rejected.** Counting the server as down from SIGTERM would also excuse cut bodies, other errors and library reads.

**Evidence.** In 50 stops under 1,000 reads a second, 262 reads failed before the recorded outage, and none was judged. With each sweep's answers dated 250 ms later,
that record had 8 violations without the new fault, and none with it. The records of the original failures were not examined.

**Test.** `TestOnlyARefusalIsPermittedDuringAStop`. The recorder's use of the signal times has no unit test. `make test-upgrades` passed 2 of 2 runs, at load averages of about 30 to 220, before the 503 was excused.

**Cost.** None to the product.
