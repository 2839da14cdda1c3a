# Reads stayed parked if the first server to return failed again

**Found by** a model tester, in the [test of the faster reads](../independent-test-of-the-faster-reads.md). No release has it.

**Symptom.** Behind a proxy, some library reads took 10 to 11 s at each of 4 restarts of all 7 servers: 25 reads, which ended 5 to 6 s after all servers served again.
Clients without a proxy had no such read.

**Cause.** When an outage ends, a [parked job](../../docs/design/reads.md#outages) whose server is up stays in that server's queue, which the resumed jobs drain.
Draining stopped if that server failed again. No prober knew the remaining jobs, and no later probe found their queue, so they waited for their timer of 10 s.
A proxy makes that common: its 502 passes a probe, and then fails the request.

**Fix.** The queue of an outage that has ended is drained even if its server is down (`TestSecondFailureKeepsNoReadParked`). In 4 further restarts no read took over 6.9 s, or ended over 4 s after all servers served.

**Cost.** Each such job is polled once more, and parks again if its servers are still down.
