# Reads stayed parked behind reads whose output was blocked

**Found by** a model tester, in the [test of the faster reads](../independent-test-of-the-faster-reads.md). No release has it.

**Symptom.** One library client started 40 reads of 1 MiB into blocked writers, and then 5 small reads, while 4 servers were down for 0.5 s.
Four of the small reads ended 6.6 to 7.1 s after all servers served again, in 3 of 3 runs. Without the blocked writers, none was late.

**Cause.** A server that returns runs 4 [parked jobs](../../docs/design/reads.md#outages) at once, and a job counted against that limit until it was closed.
The goroutine that closes a job also writes its output. So the other jobs waited for their own timer of 10 s.

**Fix.** A job that has verified bytes leaves that limit when a request ends, which does not depend on the output (`TestBlockedOutputKeepsNoOtherReadParked`). In 3 further runs no read was late.

**Cost.** None measured.
