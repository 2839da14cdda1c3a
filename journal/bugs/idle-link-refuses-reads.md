# After a slow moment, servers refused reads on an idle link

**Found by** a benchmark, and reproduced by a tester, a model: `admitted/idle-link-refuses-reads`. After 3 s at 16 Mbit/s, 172 to 188 of 1,039 later reads failed.

**Cause.** The capacity estimate rose only with time: 10% a second for 4 s, and then it doubled.

**Fix.** The server tests the estimate. After two samples without saturation, it paces one at 150%. If the link delivers over 115%, that rate is the estimate,
and the next sample is paced at 250%. If the link delivers that too, the estimate ends.

**Tried.**
- A probe in every third sample, whatever the backlog: with slow readers and delayed peers the model delivered 81% of the demand, below the test's 85%. With a backlog, probes are five samples apart.
- Rising by 250% without ending the estimate: no failures, and maximum latencies of 2.5 to 3.0 s. Ending it gave 1.4 to 3.0 s, which is no clear gain in three trials.

**Rejected.** Doubling in every sample without a backlog: a link that is really slow would get twice its capacity right after each drain.

**Test.** `TestEstimateRisesWithinTwoSecondsOfASlowPath` failed before the fix. The existing tests of a slow link pass unchanged.

**Script.** 0 of 1,039 reads fail in each of three trials. The control passes, with maximum latencies up to 0.07 s.

**Cost.** On a link that is really slow, each probe queues 125 ms of bytes. Reads in the first seconds after the slow moment still take up to 3 s.
